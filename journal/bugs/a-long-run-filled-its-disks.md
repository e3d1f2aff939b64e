# A long run filled its disks though it dropped its traces

**Found by** an outside check on six machines with 8 GB each, and then on three small disks of one machine.

**How it showed.** One host after another ended with "the disk is full", and `--resume` failed in the same way. With `--speed 0.7` the same run fitted.

**Cause.** The schedule only said when a round was due. Nothing slowed the nodes while the audit was behind, and only the first machine looked at its disk.
On several machines a trace is freed only after a checkpoint, its copies, a round, and another checkpoint with its copies. The nodes wrote on through all five.

**Fix.** Each shard watches its *backlog*, which is its traces and its copies of traces. If the free room falls below twice that, plus what a checkpoint and a round leave,
the shard stops its time and says so in the census. The first shard then holds checkpoints and rounds one after another. A checkpoint may still take a waiting shard a few microseconds further, since it needs an unused time.
`sim` awaits its checkpoint instead of going on beside it. Without outside clients, a run also waits at a backlog of 8 GB, so that a round stays bounded on a large disk.

A wait must not become a hang. It ends when the room is back, when a round has passed the time at which it began, or when no round has been under way for a while.
What could not be freed then no longer counts as backlog. That covers file systems on which only a trace's writer can free it.

A run also compares the growth of its ledgers and results with its room, and says once if it will not fit. It goes on, since the user can still make room.

**What failed.**

| Try | Three hosts on one disk of 140 MB, 200 MB of traces |
|---|---|
| Each host counts only its own backlog | The disk filled in the second cycle. Each host took the free room for its own. |
| The same, and a checkpoint that moved time by a microsecond made another round due | Three rounds' waiting rows lay on the disk at once, 12 MB for 4, and were copied too. |
| The fall in free room counts, up to the backlog times the machines; an urgent round needs a millisecond | It finished, with at least 45 MB free in readings two seconds apart. |

We also thought of going by free room alone. Then another program that fills a large disk would make a small run drop traces that its user wants to draw.

**Cost.** With room to spare, a thread counts the files every two wall seconds. On three disks of 250 MB, the case that first showed the bug used at most 127 MB, and gave the figures of `sim`.

**Test.** `tests/cluster/test_room.py`, and the quiet node of `tests/cluster/test_parcels.py`.

## On real machines

Small disks on one machine leave a question open. Checkpoints, copies and waiting rows grow with the network and not with the disk, and they travel over a real network.
Does `generate continental --scale 6` for 50 simulated seconds now finish on six machines of 8 cores and 8 GB of disk, with the figures of `sim`? If it cannot fit, does it say so early?

The machines were shared virtual ones with AMD EPYC cores and round trips of 2 ms or more, and the build was compiled with little optimisation. Each row is one run.

| Build | Result |
|---|---|
| As above | It never filled a disk, but after 20 simulated seconds it did little besides waiting. We stopped it. |
| With the two fixes below | It finished in 869 wall seconds, with 14,392,490 requests and a clean audit. The fullest disk had 1.8 GB free, in readings 5 s apart. The requests, pairs, key and waits were those of `sim`. |

The first run showed two things that three small hosts had not:

- **Copies of dropped traces were never freed.** A bundle has one checkpoint's new traces of all nodes, and is deleted whole. Among 900 nodes some are always quiet, and their last block was in each old bundle. That kept 1.2 GB on each machine. Blocks now move out of a bundle that is over half needless.
- **Each new checkpoint looked like growth.** A round leaves 210 MB of waiting rows on each machine, which holds them three times for each of two checkpoints. The shard counted that both as backlog and as room to keep. It now keeps room for the most that those files have taken, and waits only for a backlog of a tenth of the free room or more.

**What it costs there.** The run delivered 17,248 requests a wall second, where runs of 10 simulated seconds on such machines had given 37,245. A round on several machines, and the two checkpoints around it, take about as long as the simulating.
The waiting rows are the largest part of what is copied. `sim` on one such machine, with the same 8 GB, finished too, at 7,595 a wall second.
