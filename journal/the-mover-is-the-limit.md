# The mover is the limit

## The problem

The write log has two laps. The appender may begin a lap only when the mover has put the one before the last into the sites' files.
So if moving a lap takes longer than filling one, every site waits, however cheap the nodes are.

**An earlier trial**, whose code and notes are lost, found that on `run continental` with 32 quiet cores. We did not repeat its runs.

| Mover | Time for a lap, which fills in 1.3 s | Requests a wall second |
|---|---|---|
| One process | 1.4 to 2.1 s | about 50,000 |
| One process with more threads | no better | |
| Four processes | 0.7 to 0.8 s | 60,816, in one run |
| Eight processes | 0.4 to 0.5 s | |
| A bound, and no fix: no lap is moved | | 67,000 to 73,000 |

This also explains why [a folder in memory gained nothing](waiting-for-a-sync.md).

## A crew of children

The mover reads a lap once, and only sorts its writes by site, still encoded. It then forks one child for every eight sites, up to one for each core.

- **The lock is inherited.** It belongs to the open file, so it is held until the last child has ended, even if the mover is killed. The children are then killed too.
- **A child reports nothing but its exit code.** The mover itself goes through the share of any child that fails, dies or cannot start.
  So damage and a full disk are found and reported by the same code as before. Moving a write twice does no harm.
- **What a child has changed** must not look to the lookout like a stranger's change, or each file would be checked in full after each lap. So the lookout keeps its stamps in shared memory.
- **A stop uses the same crew.** Each of its children used to read and decode the whole log.

Lasting workers would save the forks. But each would need the lock passed to it, a copy of its writes, and a supervisor.

**A mistake of ours.** The old reader dropped the stand-in for an empty disk, whose time is -1, as a side effect of applying the cuts. The first version (98f060ec) let it through,
and a host that came back under `up` crashed on its empty frames. A test of takeovers found that, and the reader now leaves it out on purpose.

## What a lap costs

We made laps of 30 MiB, with 74,000 writes each, from the ledgers of a `run continental`, and moved them in one process on a busy machine. These are CPU seconds for a lap.

| Part | Seconds | |
|---|---|---|
| Reading the lap | 0.06 | It was 0.14, with every write decoded in the order of time. This is the only part that is not shared out. |
| Decoding a site's writes, and finding those that follow on | 0.06 | |
| Regrouping frames by ledger, and looking for epochs | 0.24 | |
| zlib, with the inserts | 0.30 | |
| Opening 120 files, commits and syncs | 0.19 | |
| Forking and faults, with 15 children | 0.05 | With 30 it is 0.35. |

So no one part is to blame, and the inserts and indexes are small. **We made only the reading cheaper.** The whole is 4% of 32 cores.
Zstandard packs the same parts 3.2 times as fast and 7% smaller, which would save a fifth of the mover, but it needs a new format of ledgers. Smaller windows of zlib were slower.

## On 32 cores

A throw-away patch changed settings within a run, and a script read the simulated time every 0.1 to 3 s. These runs were not audited. A speed of 1 is 29,660 requests a wall second.

In a quiet run the mean speed was **2.08, or 61,700 requests a wall second**. A lap took 0.40 s to move and 1.25 s to fill, so there is threefold slack.
Relays had 21.3 cores, sites 8.1, the mover 1.2, the appender and the shard 0.3 each, and 0.5 were idle.

The speed was about 2.35 between two moves, and fell to about 1.3 for 0.3 s during each. **So moving costs 11% of the rate, for 4% of the cores.**
A child halves the pace of the nodes on its core, and their neighbours soon wait for them. We tried to shrink that dip while the machine's host was taking cores away, so only the first four rows can be compared.

| One run of 6 s each | Mean speed | A lap, s | Cores taken away |
|---|---|---|---|
| 15 children (chosen) | 1.68 | 0.54 | 0.3 |
| 30 children | 1.73 | 0.40 | 0.3 |
| 30 children at `nice` 19 | 1.63 | 0.63 | 0.5 |
| 15 children that run only when a core is idle | 1.60 | 1.33 | 0.5 |
| The nodes leave 15 cores to 15 children | 1.49 | 0.36 | 1.0 |
| The nodes leave 2 cores to 2 children | 0.80 | 1.33 | 3.0 |
| A bound: no lap is moved | 2.08 | | 0.1 |

A low priority makes the dip shallower and longer, and would let any other program starve the mover. Nothing here was clearly better, so the crew has no priority and no cores of its own.

## The wait for a sync, again

A sync of the log takes 0.56 ms on full cores, against 0.2 on idle ones, and the appender syncs almost without a pause. We tried these in turn, ten times for 0.2 s in each of two runs, with no lap moved.
The host took 2 to 3 cores away, which slows every wake-up, so the best window of each is given too.

| Setting | Mean speeds | Best windows | A sync, ms |
|---|---|---|---|
| As it is | 0.93; 1.09 | 2.20; 1.82 | 1.14; 1.05 |
| No gap between batches | 0.88; 1.04 | 2.21; 1.77 | 1.25; 1.08 |
| `O_DIRECT` with `O_DSYNC` | 0.87; 0.99 | 2.27; 1.61 | 1.27; 1.18 |
| The nodes leave one core free | 0.87; 1.06 | 2.10; 1.77 | 1.29; 0.96 |
| The nodes at `nice` 5 | 0.83; 1.09 | 2.30; 1.74 | 1.13; 0.83 |
| A scheduler slice of 0.1 ms for the appender | 0.90; 1.03 | 2.26; 1.72 | 1.16; 1.08 |
| Real-time priority for the appender | 0.99; 1.20 | 2.29; 1.88 | 0.70; 0.57 |
| A bound: no sync | 1.11; 1.36 | 2.36; 2.03 | |

So, unlike before, the sync now costs something: 7 to 12% in the best windows, and a fifth or more on average. In a quiet run of `up` on one host the bound was 3%. About half of a sync is the appender's wait for a core.
Only real-time priority shortens that, and most users may not ask for it. We changed nothing. Overlapping syncs were not tried again, and are the next thing to try as nodes get cheaper.

## The holders' clerk

A holder's keeper moves laps too, of twice as many sites. It did that in a thread of the host, and so held the interpreter's lock, which a batch needs about a dozen times on its way to the disk.
Now a *clerk* does it: a process that the keeper starts at its first lap of 1,024 writes, and that uses the same crew. The host cannot fork one itself, since its other threads use SQLite.
The clerk takes only files that have no gap and are as the keeper last saw them. The keeper does whatever the clerk does not report as done, so the clerk may die at any moment.

These are speeds of `continental` on four hosts that share 32 quiet cores and one disk. `run` held 1.49.

| `up --speed auto`, three windows of 3 s in turn | Speed | Of `run` | From sending a batch to confirming it, ms |
|---|---|---|---|
| The keeper moves laps itself | 0.48 to 0.58, mean 0.53 | 36% | 4.7 |
| With the clerk (chosen) | 0.76 to 0.82, mean 0.79 | 53% | 3.5 |
| And no garbage collection in hosts and appenders | 0.79 to 0.84, mean 0.82 | 55% | 3.2 |

Five other quiet runs with the clerk held 0.63 to 0.70, which is 42 to 47%. **The aim of 80% is missed.** Two bounds show why.

| Bound | Speed | Confirming, ms |
|---|---|---|
| The holders do not sync | 0.93, against 0.70 in the same run | 2.1 |
| All folders are in memory | 0.98 | 2.1 |

At 80% a write would have 1.7 wall ms. But eight streams of syncs share the one disk, where each takes 0.7 to 0.9 ms. A holder syncs without a pause, so a batch waits for half a sync and then its own, and the slower of two holders counts.
With no disk at all, the hosts' threads are the limit: a batch costs a holder about 0.35 ms of CPU time, half of it in the interpreter, and the four hosts take 2.4 to 2.9 cores. Appenders take 1.8 cores, and clerks 1.0.

None of these was better than the noise of a tenth: one or two free cores for each host, `O_DIRECT`, lower priority for nodes or crews, real-time priority or short slices for hosts and appenders,
no gap or a doubled one, quicker switching of threads, and traces that are not synced. What is left is a holder that serves all its owners from one compiled loop, and syncs that overlap there.

## Under faults

Both runs were of `continental` on 4 cores, and both audits were clean.

- `run`, 268,179 requests: in the middle of a lap, the mover was killed 23 times, a child was killed 23 times, and a child was stopped 23 times.
- `up` on four hosts, 148,857 requests: a clerk was killed once, its child five times, and a child was stopped twice. Afterwards every copy was sound, and a beginning of its owner's ledger.
