# One write log for each machine

**Problem.** Each site had a thread that committed and synced its own SQLite file for every write, and simulated time
stands still at a site whose write is late. `continental` makes up to 20,000 writes a simulated second, so 2.5 times
real time needs about 50,000 a wall second. Moving the run folder into memory had sped `run` up by a fifth to a
quarter. The threads could not get past 14,000 to 18,000 writes a second on 4 cores, and used all four for that. The
change is 4be7865, and its tests are 317901a.

## Old and new

120 processes each wrote about 270 bytes, waited until that was durable, and slept until their next write. They had 4
cores of a virtual machine with a load average of 37 to 78, ext4, and the compiled package. Old and new ran in turn,
twice, for 3 s each. The loop's own sleeping costs about 33 µs and one sleep for each write, and is included.
`benchmarks/writes.py` is a tidied copy of the loop.

| Asked for, a second | Design | Reached | Median, ms | p99, ms | CPU for a write, µs | Sleeps for a write |
|---|---|---|---|---|---|---|
| 5,000 | threads | all | 0.83; 0.81 | 3.0; 2.1 | 399; 385 | 7.7 |
| | log | all | 0.32; 0.38 | 1.9; 9.1 | 150; 148 | 3.7 to 3.9 |
| 20,000 | threads | 15,700; 18,000 | 7.0; 6.2 | 16; 12 | 252; 221 | 5.7 |
| | log | all | 0.67; 0.48 | 10; 2.5 | 95; 88 | 2.3 to 2.4 |
| 50,000 | threads | 14,400; 16,800 | 8.1; 6.8 | 18; 14 | 269; 236 | 5.7 to 5.9 |
| | log | all | 1.6; 1.0 | 4.5; 15 | 58; 48 | 1.8 |

At 50,000 a second the appender took 9 µs a write and the mover 4. The rest is the sites' sleeping and waking. A site
whose write is durable by the time it asks makes no system call for it, unless it had to wake the appender. The p99s
mostly show the machine's other work: both designs had single stalls of 30 to 80 ms in every run.

The costs: making the log for 120 sites takes 0.13 s at start, and 60 MiB of disk. A restarted site reads the whole log,
which took 78 ms. Each batch fills a 4 KiB block, so a slow run writes far more than it stores: `continental` on 4 cores
had two writes in a batch. And a disk error now holds up all of a machine's sites, where it could have held up one.

## How to sync

One process overwrote a file of zeros, 500 times for each row. The figures are the median in µs, and the CPU time.

| Way | 8 KiB | 64 KiB |
|---|---|---|
| `pwrite` and `fdatasync` | 174, 58 | 317, 115 |
| `O_DIRECT` with `O_DSYNC` | 158, 49 | 192, 61 |
| The same, with two in flight | 187, 47 | 262, 61 |

I expected `O_DIRECT` to win clearly. It does for long batches, but ours are 4 to 16 KiB. Patched into the appender, with
the cores kept full by other batch processes and 10,000 writes a second, it gave medians of 2.5 and 2.1 ms against 1.8
and 1.9. On full cores the time goes into waiting for a core. It would also need every reader to bypass the page cache,
and a second path for file systems that refuse it, so it was left out. A 100 µs scheduler slice for the appender
(`sched_setattr`) gave 1.8 and 2.4 ms in the same test, which is no gain either.

Two syncs in flight were only measured as in the table, and not built. A write waits on average for half of the sync
under way and then its own, 1.5 × 174 µs. With two it would be about 1.25 × 187 µs. That is a tenth less, for twice the
appender's CPU time and for acknowledgements that must be put back in order.

## Choices that were weighed on paper

**The mover is a process.** A thread in the appender would hold the interpreter's lock while it decodes a lap.

**Sites never write their own files.** A site could commit its own batches, or its rare writes of several megabytes.
But a site that is paused while it holds SQLite's write lock would block the mover, then the log, then every site. So a
long write goes through a file in memory, and lengthens the log if it must. Handing it over in pieces would have left
state in the appender, which may die.

**A site remembers its unmoved writes.** Reading them back from the log would save an append to a queue for each write.
But after a wipe every peer reads its disk at once, and each would have scanned the log.

**Every error starts a new lap.** After a failed `fdatasync`, Linux may mark the pages clean, and the next sync then
succeeds. The batch can still be read and is not on the disk, so anything put behind it would be lost in a power cut.
An appender that was killed leaves the same doubt. A slot stays filled until its write is acknowledged, so starting
again costs only a repeat, which its number gives away.

**A wipe cuts the log by time.** Numbers alone fail here: after a wipe, the log's old write 1 follows on from the empty
file.

| Option | Why not |
|---|---|
| Stop the appender, move everything, and wipe | It is the simplest, but each wipe would stall all sites for 120 commits. |
| A record in the log | It needs room in the log, which may be waiting for the mover, which the wipe must keep out. |
| A generation number in the SQLite file | It changes the ledger's format. |

So `log-cuts` is synced between moving the site's writes and rolling its file back, under a lock that the mover takes
too. A site's times only grow, so the cut also covers a write that the dead site had handed over and that is logged
later.

**The mover opens each file anew for each lap.** With a connection kept open, it would go on writing to a file that
somebody had deleted.

## What went wrong

- Raising a resumed folder from format 1 to 2 made the audit hold its old history to the newer, stricter rules, and
  three tests on released folders failed. `run.json` now also keeps the folder's first format.
- `run amnesia` and `sim amnesia` differed, and I suspected the wipes. The traces were the same as with the threads. The
  cause was a kill during a write: `sim` loses that write unless the fault has `write_survives`, and a real disk keeps
  it. With that key set, all 18 traces are equal.
- On a full ext4 disk SQLite can end a process with SIGBUS as it opens a file, which ended a host at `down`. Neither
  the host nor the mover now moves the log while the disk is known to be full.

## Emptying the log at the end

The host first moved what was left with eight threads, to overlap the syncs. That took 5.9 s after `uniform20`, longer than the run
itself, because SQLite gives up the interpreter's lock at every row. One thread takes 1.2 s.

## Real power cuts

Four virtual machines of 4 cores each ran their own `swapchain up --speed auto` (e90cf6d), with a client that asked for three
measured pairs at a time and recorded what it was told. Then each lost its power, which dropped its unsynced writes. We resumed
the folder and asked for the same keys again, newest first. The control is a copy with `log-0` and `log-1` deleted.

| Scenario | Requests told | Asked again | Differed | Control: asked again | Control: differed |
|---|---|---|---|---|---|
| `continental` | 50 | 50 | 0 | 50 | 4 |
| `demo` | 3,236 | 2,850 | 0 | 2,222 | 0 |
| `demo` | 2,342 | 2,250 | 0 | 2,300 | 4 |
| `demo` | 2,541 | 2,541 | 0 | 2,500 | 0 |

Asking again was stopped after 50 s. A first attempt, oldest first, had been stopped after 12 s; it covered 97 and 184 requests
of the two that are incomplete here, and none differed. So 289 middle-aged requests of one run were never compared. Each folder
was resumed and taken down once for that attempt, and those audits found no violation.

Two of the four controls lost nothing, so those two cuts say nothing about the log itself. A lap is short, and the cut may have
come just after the client's last write had been moved. The other two show that the log held the only copy of something that a
client had been told.

## In detail, as documented at 93af058

1. The site copies its write into a slot in shared memory, and goes on.
2. The *appender* process takes all pending writes, adds them to the log as one batch with a checksum, and calls
   `fdatasync`. Only then does it mark them as durable. If the write is not durable after `disk_ms`, simulated time
   stands still at that site until it is. While the nodes have work for every core, the appender lets most of `disk_ms`
   pass between two batches, since fewer syncs leave more time for them.
3. The log is two files, which are overwritten in turn; each pass is a *lap*. The *mover* process commits each finished
   lap to the sites' own files. The appender overwrites a lap only after that.

| File in `disks/` | Holds |
|---|---|
| `log-0`, `log-1` | The last two laps. Each file has 256 KiB for each site, and at most 64 MiB, unless one batch is longer. |
| `log-cuts` | For each site that was wiped or rolled back, the time up to which its writes in the log no longer count. |

| Event | What happens |
|---|---|
| A site dies | A write that it has handed over becomes durable. One that it was still copying is never read. |
| The appender dies, or a write or a sync fails | The pending writes are still in their slots, and are written again in a new lap. A failed sync is never repeated. |
| The mover dies | It moves the lap again. Writes are numbered, so none is added twice. |
| The power fails | A torn batch fails its checksum and is left out. No site had been told that it was durable. |
| The log cannot be written, or is full and cannot be moved | Each site of the machine that has a write waiting refuses new requests as `disk_full`, until that write succeeds. A site that restarts waits for its last write first. |

Four virtual machines had their power cut under `up`, one of them under `continental`, which dropped their unsynced
writes. Of the 8,169 requests that clients had been told of, the newest 7,691 were asked for again, and all had the same
pairs in the same order. With the log deleted, two of the four lost requests.

These figures are from `python benchmarks/writes.py FOLDER RATE`, with 120 sites on 4 cores of a busy virtual machine
whose disk syncs in about 170 µs. Each is one run of the compiled package.

| Writes a second | Median latency | p99 latency | CPU time of the appender and the mover for a write |
|---|---|---|---|
| 5,000 | 0.32 ms | 0.9 ms | 84 µs |
| 20,000 | 0.50 ms | 2.7 ms | 30 µs |
| 50,000 | 0.93 ms | 3.5 ms | 13 µs |
