# The last seconds of a command

**Problem.** We wanted `run continental` in 7.8 s and `sim continental` in 6. They took 13.1 and 8.1. This goes on from [an earlier look](before-and-after-the-run.md), and it gained only about 0.2 s.

These are the steps of one quiet run on 32 cores, by `python benchmarks/timeline.py run continental`, with all changes below but the smaller buckets.

| Step | Wall s |
|---|---|
| Imports, the scenario and the planner | 0.51 |
| Forking and booting, with the sites' planning | 0.90 |
| The 12 simulated seconds | 7.35 |
| The drain | 0.36 |
| Stopping, until all is on the disk | 1.36 |
| The audit, its tables and the exit | 1.58 |
| In all | 12.06 |

So the simulated seconds alone take nearly all of the 7.8 s.

## What each change gained

The variants took turns on one machine. Each cell has the median and the range. Each single step is within the noise, and only their sum is not.

| The audit of one folder of `sim continental`, six times | Wall s |
|---|---|
| Before | 1.73 (1.67–1.82) |
| The index of the workers' rows is an array. Each had made a tuple of every piece, which costs a large run memory. | 1.74 (1.66–1.87) |
| The tables' rows come through the audit's files, and not through the workers' one pipe. | 1.65 (1.56–1.77) |
| The tables are written in up to eight parts side by side. | 1.62 (1.49–1.75) |
| A bucket of chains has 250,000 records, for 500,000. That had [lost before](audit-speed.md), when each bucket had files of its own. | 1.52 (1.46–1.69) |

| Other changes, three times each | Before, s | After, s |
|---|---|---|
| Closing a `sim`: each district syncs its own traces while it sums them. | 0.56 (0.47–0.58) | 0.49 (0.48–0.53) |
| A sweep of 1,000 runs of `demo` writes no checksums, since each folder is deleted at once. | 11.55 (10.98–12.04) | 10.81 (10.61–11.16) |

In an earlier series that sweep took 13.3 s (11.4 to 13.8), in turn with df732b1's 11.0 (10.9 to 11.3). A fifth of its CPU time is the kernel's.

## What failed, and wrong guesses

- **Other sizes in the audit**, against 1.62 s: chain buckets of 125,000 records gave 1.55, ledger buckets of half the size 1.64, and a quarter of the write buffer 1.58.
- **Loading `sim`'s modules without the garbage collector** (6042b615) seemed to save a tenth of `sim demo` on a busy machine. On a quiet one it gave 0.66 s for 0.68, and we took it out.
  Earlier, `sim demo` took 0.70 s in turn with df732b1's 0.62. It loads 39 more modules, of which none stands out.
- **We thought that the interpreter's lock slows the stop**, since one thread reaps 920 nodes while eight empty the write log. Stopping a run of 5 simulated seconds took 1.19 to 1.41 s.
  With a switch interval of 0.2 ms it took 1.20 to 1.36, and with 32 threads 1.13 to 1.39. Emptying the log takes nearly all of that, with a quarter of a CPU second, so it probably waits for the disk.
  Fewer syncs would change what a power cut can do to a ledger, so we left it.

## The tenfold network under `sim`

With a `duration_ms` of 4,000, one quiet run gave 61,000 requests a wall second. That is 75% of `continental`'s 81,500 in another series. The simulation took 5.5 GB of the machine's memory.
The audit took 7.4 GB before these changes, and 6.6 with all but the smaller buckets. Those took a tenth off a small audit's memory, and were not measured at this size.
