# One sync for all of a holder's owners

**Problem.** `up --speed auto` had about half of `run`'s speed on four hosts, and [a trace](sending-by-the-least-bound.md#measured) blamed the holders' syncs.
That entry also left open whether its rules at the borders cost `up` 11%.

All figures are for four hosts that share 32 cores and one disk, with `generate continental --scale 1.4`.

## Finding what matters

A throw-away patch drew another setting every 0.4 s of one run. These are the speeds in three runs of 65 s, each with a standard error of about 0.015. `run` held 0.55.

| Setting | Speed | Gain by itself |
|---|---|---|
| As it was | 0.264, 0.289, 0.269 | |
| Whichever owner's thread is free syncs for all (chosen) | 0.279, 0.358, 0.335 | 18% |
| A further thread syncs for all | 0.263, 0.314, 0.302 | 7% |
| Each owner's thread syncs outside the lock | 0.299, 0.359, 0.344 | 22% |
| The interpreter switches threads after 0.2 ms | 0.257, 0.289, 0.277 | 0% |
| Half the gap between batches | 0.259, 0.291, 0.269 | 0% |
| The earlier rules for gaps and waking, and packets by a timer alone | 0.260, 0.289, 0.266 | -1% |
| A bound: traces are not synced | 0.276, 0.335, 0.309 | 12% |
| A bound: the keeper moves no lap meanwhile | 0.348, 0.393, 0.365 | 35% |
| A bound: holders do not sync | 0.403, 0.434, 0.399 | 50% |

So the borders' rules cost nothing that we can see.

Our first plan was the usual group commit, in which whoever gets the lock takes along all who wait for it. With two owners that would seldom join anything: the one who waits gets the lock before the other has read its next batch.
So a thread that finds a sync under way leaves its batches and reads on, and the one that syncs looks at its own connection before it begins again.

Syncing outside the lock is no better within the noise, and it is unsafe as tried. An heir could be given a tip that is not on the disk, and one thread could be told of an error that was the other's.
The chosen way still admits, syncs and takes a batch under one lock, as in the model. It needs one new rule. A thread may have read more before it learns of a refusal, and an acknowledgement stands for all earlier batches.
So a connection that has been refused once stays refused.

## Whole runs

These are requests per wall second from `python benchmarks/hosts.py 4 0 NET --set duration_ms=4000 --up --speed auto`, in turn. Every audit was clean.

| | Round 1 | Round 2 | Round 3 | Of `run` |
|---|---|---|---|---|
| `run` | 44,533 | 49,597 | 48,257 | |
| As it was | 19,455 | 24,603 | 26,717 | 44%, 50%, 55% |
| One sync (chosen) | 25,456 | 28,865 | 27,338 | 57%, 58%, 57% |
| And laps filled in advance (5eef54a7) | 26,204 | 28,932 | 28,239 | 59%, 58%, 59% |
| And laps three times as long | 29,622 | 35,100 | 34,662 | 67%, 71%, 72% |

**Filling lost.** By itself a sync takes 0.21 ms in a filled file and 0.44 in one that grows, but the run gained only 2%. And the two files stop growing after their first laps anyway, so a cluster that stays up would gain less still.

**We did not take the longer laps.** Such a run lasts 8 s, in which a lap of over 60 MB is probably moved once at most. So the gain may be only work that was put off until after the end.
They also cost memory, and time when a holder restarts. A run of minutes would tell.

## What is left

The aim of 80% is missed. With no syncs at the holders, `up` would have three quarters of `run`'s speed. The next largest cost is the keeper, which packs every write again and commits once for each site and lap.
The hosts' own processes took 8 s of processor time for each simulated second, against 0.4 under `run`.
