# Slow machines under `up`

This builds on [one record of health](one-record-of-health.md) and on [handovers](handovers.md).

**Problem.** One host of five had syncs of 200 ms. Every client's p99 wait rose from 1 s to 11 to 14 s, and `status --check` passed. With a tenth of its processor time under full load, the wait was 7 s.
The machine answered within every timeout, so nothing that looked for silence could see it. All machines share one simulated time, so it set the pace for all, both as an owner and as a holder.

## What is measured

| Option | Verdict |
|---|---|
| How long the holders take to acknowledge, and how long the shards wait for each other | Weighed on paper. That is the harm itself, but it grows with a machine's load, and a relieved machine gives no such figure. Taking it back would be a blind trial. |
| The kernel's pressure files, or a thread's `schedstat` | Weighed on paper. They miss a hypervisor and a stopped process, and a container may lack them. |
| The time of the sync that the host already tried once a second | Chosen for disks. |
| How late a sleeping thread wakes | Tried. It sees a quota, but hardly a busy neighbour, since the scheduler favours a thread that has slept. |
| That, and then how long a `sched_yield` takes | Chosen for cores. |

| Busy loops on the core | 0 | 1 | 3 | 9 | 20 |
|---|---|---|---|---|---|
| Lateness of waking, ms | 0.1 | 0.1 | 1.6 | 3.1 | 6.8 |
| The yield, ms | 0.01 | 2.6 | 6.9 | 24 | 51 |

The thread draws its core at random each time. Otherwise it would measure one core, and hosts that share a machine would differ by chance. It leaves out time in which its own process was at work, which is a wait for the interpreter's lock.

## The verdict

A machine's *least* recent sample is held against the *median* of the others, with a factor of four and a floor. So chance must be against one machine five times in a row, and for most others.
Each host keeps its own samples, and the leader's decision stays a pure function of the reports. The rules are at the top of `cluster/decisions/slowness.py`.

| Question | Chosen | Instead of |
|---|---|---|
| Evict the nodes, as for flapping, or hand them over? | A handover. The machine still works, so its built-in clients get their answers and its heirs are loaded first. | |
| When has it recovered? | When its median and its 90th percentile over the probation are within twice the others'. | A limit that is stored with the verdict. That was built first. It keeps a machine out for good once all have become a little slower. |
| Three machines, one of them slow | It is named, and stays in service. | Two copies of each write, as after a loss. That would pay for speed with safety. |
| A load that slows any machine | A machine that was quick as soon as it was idle goes on counting as slow, so such a load stops moving once a minority has had it. | Counting every machine that has been slow. A third machine with a true fault within an hour would then be ignored. |

**Wrong guesses.** We first let a machine that had recovered once inherit like any other. Spin showed two machines passing a hot shard back and forth, since the other three stayed quick. Heirs are now chosen by their count of troubles.
The simulator showed that a returning machine took the largest shard that fitted, and left shares of 10 and 30 nodes where 20 and 20 were to be had. It now takes the shard that is nearest to its donor's excess.

## A machine that is only busy

A host was once called slow although nothing but the load was high. We had assumed that a machine's own nodes hardly show in its samples, since they take turns. That holds for one shard on many cores.
With two shards an heir's waits rose from 1 to 5 ms, and on four cores the hosts' own load gave 10 to 30 ms, where 12 can count.
And a high load does not look alike on all machines. They share one time, so all wait for the busiest. In one run the others' waits fell from 15 to 3 ms within two seconds of a machine's falling behind, and its samples from before then counted against it.

| Option | Verdict |
|---|---|
| A higher floor | On paper, any floor is passed with enough shards on few cores, and a quota of a tenth gave only 18 to 50 ms. |
| Divide by the number of shards | On paper, it misses the bridge, the appender and the auditor, which matter on few cores. |
| Ask how much of the cores' time the host's own processes got | Chosen. A machine that gives them a quarter cannot be four times slower than any other. |

That excuses only the machine itself. Its raw samples still excuse the others, or hosts that share cores would be judged against the few that get a quarter.
A disk that the machine's own writes keep busy is not told from a slow one. The rule on loads that slow any machine still bounds that.

## With `continental` at its peak

These are of commit 04ff9930 on 32 quiet cores, with `benchmarks/slow_machine.py HOW continental`, in one run each. The first figure is with six cores for each host, and the second with all cores shared. No request ended differently at its two sites.

| Wall seconds | Marked | Heirs serve | Median wait before | From 15 to 30 s | p99 wait from 15 to 30 s |
|---|---|---|---|---|---|
| Syncs of 200 ms | 5.2; 5.3 | 14.3; 12.6 | 1.9; 1.6 | 1.5; 1.6 | 5.9; 6.3 |
| A tenth of the processor | 5.0; 5.0 | 18.8; 23.4 | 1.6; 1.6 | 1.6; 1.9 | 8.5; 9.5 |

The calm p99 of those runs was spoilt, since the longest requests of the calm lasted into the slow spell. The benchmark now leaves ten seconds between the two.
With slow syncs, six or seven seconds pass between the verdict and the shard's end. The heirs' copies must be whole by then, and the sites must have answered their built-in clients, while time crawls.

So the row for a tenth of the processor was missed. The shard was ended after 8 or 9 s, and its heirs needed 8 to 14 s more.
We suspected their fetching. In fact each heir asked every machine on the list for its last writes, and waited for all. The former owner goes through its whole write log for that, which took it ten times as long as usual. At scale 0.4 it answered after 1.1 s, and the others after 0.1.
An heir now first asks the machines that are not slow, and stops there if they vouch for every node, as they do after a loss.

In one more run, of commit d8f99a77 with six cores a host, the heirs needed 1.2 s. From 15 to 25 s the p99 wait was 7.0 s, beside 6.6 in the calm. But the heirs served only after 19 s, so the 15 s were missed again.
The machine was marked after 10.5 s, and its sites took 5.5 s to answer their built-in clients. That build listed the machine's processes only once its waits were long, and so at a tenth of its speed.
We take that for the cause of the late verdict, and the host now keeps the list all the time. That has not been measured.

## What it gains

`benchmarks/slow_machine.py HOW demo --set 'fault=[]'`, on four busy cores, with one run for each row. The calm p99 wait was 1.0 to 1.1 s.

| | Marked after, s | Nodes serve elsewhere after, s | p99 wait in the first 15 s | From 15 to 30 s |
|---|---|---|---|---|
| Slow syncs, before | | | 15.4 | 13.8 |
| Slow syncs | 5.2 | 9.3 | 8.8 | 1.0 |
| Slow syncs on all five | Never | | 18.1 | 14.3 |
| A tenth of the processor, before | | | 1.0 | 1.0 |
| A tenth of the processor | 5.5 | 9.5 | 4.1 | 1.1 |

The last two rows are a cost. At `demo`'s light load and default speed, a tenth of the processor was enough, and the handover made some clients wait for nothing. We accept that, since such a machine has no slack left for a peak.
A recovered machine had nodes again 15 to 17 s after its trouble ended, which raised the p99 wait of that half minute to 2 s.

## What is left

- A machine that is slow in spells of under five seconds is never marked, however often they come. Nor is one whose cores are free but slow, or one with a slow network.
- A slow leader goes on leading, and a slow host still puts clients through.
- `run` does not use these samples. It [balances](balancing-all-the-time.md) by its nodes' own waits.
