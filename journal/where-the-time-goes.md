# Where the main job's time goes

## The question

How far is `swapchain run continental` from what 32 cores allow, in each of its phases? Do the cores compute, send, wait for the disk
or wait for each other, and why are the last ones last? Our own machine was running tests, so this needs one borrowed machine of 32 cores.

## The table for 0.5.0

These figures are of f01f8214, compiled, at full size: 920 processes on one virtual machine with 32 AMD EPYC cores that ran nothing else.
`python benchmarks/timeline.py run continental` ran three times after a warm-up, and took 10.93, 11.21 and 11.42 s. The runs delivered
54,246, 51,794 and 52,570 requests a wall second. The table is of the median run. Times are wall seconds since the command began.

The main job has one machine, so the table counts the processes that share each phase's work.

| Phase | Who works | Begins | Half are done | 90% | The last | Takes | The limit | Programs | Kernel | Idle |
|---|---|---|---|---|---|---|---|---|---|---|
| Importing and planning | 1 process | 0 | | | 0.49 | 0.49 | 0.02 | 3% | 2% | 95% |
| Starting the nodes | 920 nodes | 0.55 | 0.99 | 1.20 | 1.24 | 0.83 | 0.48 | 23% | 49% | 28% |
| 13 simulated seconds | 920 nodes | 1.32 | in step | in step | 8.57 | 7.25 | 1.7 | 56% | 36% | 8% |
| Stopping, and closing disks and traces | 1 process | 8.57 | | | 9.83 | 1.26 | 0.3 | 3% | 22% | 75% |
| Audit: reading the traces | 32 tasks | 10.03 | 10.31 | 10.35 | 10.40 | 0.37 | 0.27 | 66% | 23% | 11% |
| Audit: chains | 96 tasks | 10.41 | 10.56 | 10.63 | 10.64 | 0.23 | 0.20 | 79% | 10% | 11% |
| Audit: ledgers | 96 tasks | 10.65 | 10.74 | 10.78 | 10.81 | 0.16 | 0.10 | 70% | 11% | 18% |
| Audit: its start, summary and saving | 1 process | | | | 11.21 | 0.62 | 0.1 | | | |
| **The whole command** | | | | | | **11.21** | **3.2** | 43% | 31% | 26% |

The last three columns are shares of all 32 cores, up to the moment when 90% were done.

**How the limit is counted.** The nodes take 282,000 turns in a simulated second, which is 9.5 for each request. On this machine, a C program
with 29 processes on each core took 14.9 to 15.4 µs for a turn that only reads its inbox, sends three datagrams and hands the core on.
So nodes that did no work would deliver 223,000 requests a wall second, and 13 simulated seconds would take 1.7 s. The median run reaches 24% of that rate.
For the other phases, the limit is the CPU time that they use today, spread evenly over 32 cores. That is an estimate of what better
coordination could give, and less work could go below it. The whole command takes 3.5 times the sum.

**Single requests.** The typical request waits 127 simulated ms, and the slowest 1% wait over 760. At this run's speed of 1.75, that is 73 and 435 wall ms.
These waits come from the simulated network's memories, and are the same in every run.

### What the cores do while time runs

`perf record -a -g -e cpu-clock` sampled four seconds of two runs of 20 simulated seconds. A sample in the kernel is named after the system call in its stack.
With the sampling, those runs delivered 42,606 and 53,351 a wall second. The first also lost 4% of its time to the host's other tenants.

| Share of all cores | First run | Second run |
|---|---|---|
| Computing: 800 relays | 31.2% | 29.9% |
| Computing: 120 sites | 20.5% | 20.5% |
| Computing: the write log's processes | 1.9% | 2.3% |
| Sending and receiving datagrams | 13.9% | 15.1% |
| Handing cores from node to node | 16.0% | 15.0% |
| Writing and syncing | 1.7% | 1.5% |
| Other kernel work | 2.5% | 2.5% |
| Waiting, with no node ready to run | 12.0% | 13.1% |

The disk took 1,100 to 1,600 syncs a second, with 104 to 150 MB, and a write took 0.25 to 0.5 ms.

**What the cores wait for.** Our guess was the sites' syncs. So we put the run's folder in memory, where a sync costs nothing, and ran both ways in turn.
On the disk, the runs delivered 47,134, 54,799 and 57,575, and the cores were idle for 15%, 13% and 12% of the time. In memory they delivered 53,740, 57,871 and 53,734,
and were idle for 19%, 25% and 6%. The ranges overlap and the idle share did not fall, so the guess was wrong at today's speed.
What is left is waiting for neighbours, since a node may run only when no earlier message can reach it. We did not measure that directly.

### Why the last ones were last

- **No phase has a long tail.** From 90% to the last takes 0.01 to 0.05 s, and 0.13 s in all, which is 1% of the command.
- **No core is overloaded.** In each run, all cores but one or two were idle for the same share, within five points.
- **No node is the limit.** The busiest site uses 12% of a core and the median site 6.5%. The busiest relay uses 5 to 6%, and the median 2%.
- The nodes that start last are simply forked last.
- **The tail that matters is serial work.** For 2.4 s, a fifth of the command, one process works while the other cores mostly wait.
  The largest part is closing the sites' disks while 920 processes end, which takes 0.9 to 1.2 s.

## The table after slimming the nodes

These figures are of d3247c44, by the same command, on a machine of the same kind that ran nothing else. Two runs took 11.24 and 10.64 s,
and delivered 50,591 and 53,886 requests a wall second. The table is of the second. The limits are those above.

| Phase | Begins | Half are done | 90% | The last | Takes | The limit | Programs | Kernel | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Importing and planning | 0 | | | 0.62 | 0.62 | 0.02 | 3% | 2% | 95% |
| Starting the nodes | 0.65 | 1.24 | 1.48 | 1.53 | 0.95 | 0.48 | 23% | 50% | 27% |
| 13 simulated seconds | 1.60 | in step | in step | 8.33 | 6.73 | 1.7 | 39% | 37% | 23% |
| Stopping | 8.33 | | | 9.04 | 0.71 | 0.3 | 10% | 35% | 55% |
| Audit: reading the traces | 9.27 | 9.67 | 9.70 | 9.71 | 0.44 | 0.27 | 65% | 16% | 19% |
| Audit: chains | 9.71 | 9.92 | 10.01 | 10.04 | 0.33 | 0.20 | 76% | 11% | 13% |
| Audit: ledgers | 10.04 | 10.15 | 10.20 | 10.24 | 0.20 | 0.10 | 71% | 9% | 20% |
| Audit: its start, summary and saving | | | | 10.64 | 0.63 | 0.1 | | | |
| **The whole command** | | | | | **10.64** | **3.2** | 34% | 32% | 33% |

The waits of single requests are unchanged, and no phase has gained a long tail. We did not sample the kernel's share again.

The programs' share of the simulated seconds fell from 56% to 39%, but most of that became idle time, which rose from 8% to 23%.
Runs of 5 simulated seconds, on other loads, gained 26 to 35%, and the default run only 6%. So something probably stalls its later seconds, which we have not traced.

`python benchmarks/paces.py continental run up run:4 up:4` compares the engines. Before the slimming, in the one round of three on a quiet machine,
they gave 38,748, 37,939, 34,064 and 14,322 a wall second. So `up` on one host keeps 98% of the rate of `run`, and four hosts under `up` keep 42% of theirs.
A limit two or four times as far ahead of the nodes under `up`, or steps five times as long, gained nothing (1da1c16b).

## Six more pairs of runs

Commit c3bc4be2 and release 0.5.0 ran `continental` in turn on another machine of 32 threads, and took turns to go first. Every audit was clean.
The last column is the share of the time for which the virtual cores waited for real ones, over the one or two minutes that held each row's runs and other benchmarks.

| `run`: new, old | Ratio | Its whole command, s | `sim`: new, old | Ratio | Waited |
|---|---|---|---|---|---|
| 53,545; 37,728 | 1.42 | 11.8; 15.3 | 183,713; 86,373 | 2.13 | 0.9% |
| 50,756; 41,221 | 1.23 | 12.2; 14.4 | 167,758; 70,544 | 2.38 | 0.2% |
| 49,790; 43,039 | 1.16 | 12.5; 13.9 | 168,049; 70,771 | 2.37 | 2.7% |
| 28,802; 28,721 | 1.00 | 17.9; 19.0 | 73,624; 37,125 | 1.98 | 4.1% |
| 23,126; 25,843 | 0.89 | 21.9; 21.1 | 133,438; 36,010 | 3.71 | 4.3% |
| 45,551; 29,769 | 1.53 | 14.0; 18.7 | 145,411; 59,188 | 2.46 | 1.7% |

For `run`, the ratio of the medians is 1.41, but the median of the pairs' ratios is only 1.19. The gain vanished in the two rows that waited most. Either way, the aim of 1.6 is missed.
`sim` gains 2.4 times by both measures, and takes 13% more memory.

Five pairs of runs of commit 22cb70a5, on another machine, had given these medians and ranges.

| | 22cb70a5 | 0.5.0 |
|---|---|---|
| `run`, requests a wall second | 60,821 (41,852–65,712) | 42,102 (30,542–46,343) |
| Its whole command, s | 10.7 (10.0–13.3) | 14.1 (12.7–17.8) |
| `sim`, in three pairs | 176,990 (150,357–182,441) | 79,128 (60,545–83,344) |

The release was a quarter quicker there too, and the ratio of the medians was 1.44. So we put the difference down to the machines, though the two commits never ran in turn.

Since those six pairs were so disturbed, we ran six more, of commit 97e94a46 on a third machine, with the release first in each. Its nodes' code is that of c3bc4be2.

| `run`: new, old | Ratio | Its whole command, s | Waited |
|---|---|---|---|
| 66,433; 37,903 | 1.75 | 10.0; 14.8 | 0.1% |
| 63,063; 43,462 | 1.45 | 10.5; 13.6 | 0.0% |
| 54,179; 38,145 | 1.42 | 11.8; 15.1 | 0.3% |
| 52,418; 39,274 | 1.33 | 11.8; 14.4 | 0.3% |
| 60,088; 39,950 | 1.50 | 10.6; 14.3 | 0.1% |
| 67,699; 45,950 | 1.47 | 9.9; 12.5 | 0.0% |

The ratio of the medians is 1.55, and the median of the ratios 1.46. The manual gives this set, since its cores waited least. No set reaches 1.6, or a whole command of 9 s.

## What follows from the first table

The cores are busy, so each must get less to do. Half of all time is the nodes' own code, and 30% is the kernel's cost of their turns.
If the nodes' code cost half as much and all else stayed, the rate would rise 1.35 times. A rate of 1.6 times needs that code to cost a quarter of today's,
or fewer turns, or cheaper ones. The kernel takes 15 µs for a bare turn, but about 21 to 26 µs for a real one, probably because the nodes' code evicts its caches.
So smaller nodes should shrink the kernel's part too. After that, the 2.4 s of serial work are the largest loss of the whole command.
