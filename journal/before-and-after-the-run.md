# Before and after the run

**Problem.** On 32 quiet cores, df732b1 took 15.7 s for `run continental`, of which only 8.6 s were its 12 simulated seconds. [Our earlier look](the-whole-command.md) had four busy cores,
on which the steps that use one core hardly show. `python benchmarks/timeline.py run continental` now prints each step. Memory is in [its own entry](sharing-pages-again.md).

| Wall s, the median of three | df732b1 | With the first seven changes below | The least |
|---|---|---|---|
| Imports, the scenario and the planner | 0.61 | 0.57 | 0.4 |
| Making the files, forking and booting | 1.04 | 1.11 | 0.6 |
| The drain | 0.38 | 0.42 | 0.2 |
| Stopping, until all is on the disk | 3.21 | 1.39 | 0.5 |
| The audit, its tables and the exit | 1.97 | 1.76 | 1.0 |

The two columns are from separate series on like machines.

The least is our estimate: a step's CPU time on 32 cores, or its serial part.

## What each change gained

| Change | By itself |
|---|---|
| Several processes look at, seal, sum and sync the traces. Threads had done that, and had only taken turns at the interpreter's lock. Finding a trace's last sum had also made 512 tuples. | Stopping went from 3.2 to 1.4 s, and the host's CPU time in it from 0.9 to 0.2 s. |
| The host weighs the network in four more ways before it forks. Nearly every site had done that for itself, which grows with the square of the network. | The sites' planning went from 4.5 to 3.6 CPU s, and at ten times the size from 200 to 60. |
| The host is started before the options are read. | It is ready at 0.35 s, and was at 0.40. |
| The library of certificates is loaded at the first call. | Not timed alone. Its import takes 0.035 s in two processes. |
| NumPy adds up the traces' pages. Python's `sum` had been a seventh of the audit. | The first phase went from 13.9 to 10.3 CPU s. |
| Each auditing worker has as many buckets as any other. There had been 38 for 32. | The second phase went from 0.43 to 0.36 s. |
| The workers and their files are cleared away during the summary. | The summary begins 0.08 s after the last phase, for 0.16. |
| The write log's blocks are freed after the last syncs, since a disk that discards holds those up. A new folder's traces are not read before the start. The tables are written side by side. | Not timed on 32 cores. |

## What failed, and wrong guesses

- **We took the audit for the largest part.** Stopping was larger, and no figure had shown it.
- **We thought that the sites plan during the warm-up.** They plan as they boot, and the warm-up is about as quick as the rest of the run.
- **Huge pages for the auditing workers' heaps** (01c9e87b). The second phase took 9.7 to 11.0 CPU s with them, and 9.6 to 10.5 without.
- **32 threads to empty the write log**, for eight, took 0.9 to 1.1 s against 1.05 to 1.3. But the nodes then took longer to be reaped, and stopping took as long.
- **Four fork servers**, for nine, took 0.8 to 1.0 s against 0.7 to 0.8. A node costs some 20 ms of CPU time to fork and boot, most of it in the kernel, so the cores are the limit.
- **Auditing during the run** was not built. The nodes keep about nine tenths of the cores busy, so it would mostly move the time into the measured stretch.

## What is left

The audit is 24 CPU s with a flat profile, and 0.4 s of it use one core, mostly to write the tables. Only fewer records would make it much shorter.
Its first phase could also run while the ledgers are closed, but it must then do without `engine.json`, which says that all is on the disk.
