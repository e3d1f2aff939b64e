# What a checkpoint costs, and the disk of a long run

This goes on from [saving in the background](checkpoints-in-the-background.md), which left three things open.

## The stop of `run`

It was 1.45 s on eight cores, of which the nodes' CPU time explained 0.65. We wanted 0.5. The rest had two causes.

**The benchmark counted too much.** It timed all of `Checkpointer._save`, which first lets the nodes run on to the checkpoint's time. On four cores that part took about a second. It now prints the time from which they stand still.

**Cores were idle.** The dispatcher ties each node to a core, and its districts are equal in work and not in nodes. Four cores had 518, 225, 119 and 58 of them. But every relay takes about as long to save.
A node that is told to save now joins the dispatcher's queue, from which any core takes it. So does one that is told to share its pages again.

| On four cores, with so many nodes asked at once for each | The stop, wall s | Idle core seconds |
|---|---|---|
| Woken at once, 4 (before) | 2.73, 3.14 | 2.6, 4.8 |
| The same, taking the cores in turn | 3.19, 2.34 | 3.6, 3.7 |
| Queued, 8 | 1.70, 1.46 | 0.1, 0.1 |
| Queued, 16, taking the cores in turn | 2.01, 1.49 | 0.2, 0.1 |
| Queued, 4 (chosen, since without the C module they all run at once and starve the host) | 1.80 | 0.2 |

**The target is still missed.** The nodes take 4.5 to 5.7 CPU s, which is 0.6 to 0.7 s on eight cores. We have not timed it there.
A relay saves 240 objects in 3.5 ms, with 500 page faults, and a site 2,000 in 15 ms. Most faults are copies of shared pages, whose counts of references the saver writes.
Never sharing them again would spare later checkpoints those faults, but would keep 1.3 GB more for good, and the first checkpoint would be as slow. Only a saver in C would help both.

## The stop of `sim`

At `generate continental --scale 10` on eight quiet cores, three checkpoints stopped it for 1.15, 0.38 and 0.47 s. The target was 2.

## The rate

These are of `continental` on 32 quiet cores, before the change above, with far more checkpoints than the default gives.

| | Requests a wall second | With checkpoints | Lost to each |
|---|---|---|---|
| `run`, with two | 44,800; 41,000; 41,100 | 35,300; 34,400; 39,500 | About 0.6 s |
| `sim`, with two or three | 98,400; 101,800; 137,000 | 76,700; 67,600; 76,400 | About 0.5 s |

The last column is from the medians, and the runs with checkpoints also had their folder measured once a second. So one every 20 s would cost 2 to 3%, and the default keeps to 2%.
The stop under `sim` was only 0.1 s. The rest goes to the copies, which take their time from cores that are all busy, and to the pages that are copied.

## The disk

We wanted `sim` at scale 10 to run for 60 simulated seconds in 10 GB, and expected 19. Most of that was the audit's rows. A round now compresses all that it writes, as `audit/pipeline/frames.py` says.
The last audit does not, since it is soon over. Plain rows of earlier releases are read as before.

| How much smaller | Halves | Acts | Told | Disks | MB/s for halves |
|---|---|---|---|---|---|
| Zstandard, level 1 | 3.0 | 3.1 | 5.6 | 7.9 | 270 |
| With the bytes transposed (chosen) | 2.9 | 3.0 | 6.5 | 7.9 | 460 |
| That, at level 3 | 3.1 | 3.1 | 6.9 | 8.3 | 360 |
| That, with differences of all 64-bit fields | 2.9 | 2.9 | 6.7 | 6.2 | 240 |
| Transposed, after sorting by chain | 3.9 | 3.5 | 6.2 | 6.6 | 410 |

Sorting would gain a sixth more, but the checks would get their rows in another order. We did not time what the compression costs a round.

We ran scale 10 through two rounds, on four cores. The peak was 7.9 GB, at the end of the second.

| GB | Then | Expected at 60 simulated seconds |
|---|---|---|
| Traces | 3.0 | 3.0 |
| The checkpoint | 1.0 | 1.0 |
| The round's own rows | 1.1 | 1.1 |
| Waiting rows, of the last round and of this one | 0.8 and 1.6 | 1.6 twice |
| Ledgers and results | 0.5 | 2.4 |

That makes about 10.7 GB, so **the target is probably just missed**, and the whole minute has not been run. Sorting the rows, or compressing the checkpoint, would each save about half a gigabyte.

## On eight quiet cores

One run of commit 97e94a46 had two checkpoints, which stopped `run continental` for 1.37 and 0.73 s. So the estimate of 0.7 s held only for the second, and the aim of 0.5 s is missed.
