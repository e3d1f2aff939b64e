# A site's wait for its sync, and emptying the log at a stop

## The problem

A write takes `disk_ms` of simulated time. If its real sync is not done by then, the site stands still, since nothing may be accepted or told before it is durable.
At three times real time a write has 0.7 wall ms, and a sync takes 0.2. A prototype with quick relays ran at a speed of 2.28, and at 2.91 if its sites did not wait.
So we expected to gain by making syncs start sooner and overlap.

## The options

Commit 7f1fc87e has all of them behind one environment variable, and `benchmarks/sync_variants.py`, which times them in turn.
The figures are thousands of requests a wall second, of `run continental` for 6 simulated seconds on 32 quiet cores, in three rounds.

| Variant | Rounds | Mean |
|---|---|---|
| As it was, with a gap between syncs while the cores are busy | 47.8; 49.8; 54.0 | 50.5 |
| No gap | 49.5; 50.8; 53.2 | 51.2 |
| A waiting site ends the gap | 48.7; 52.0; 53.4 | 51.4 |
| No gap, and two syncs overlap | 46.2; 54.9; 55.5 | 52.2 |
| A site waits in its core's queue, and goes first | 50.1; 53.7; 58.0 | 53.9 |
| That, with no gap | 52.5; 52.9; 56.2 | 53.9 |
| That, and a waiting site ends the gap | 55.4; 50.0; 59.8 | 55.1 |
| The queue, no gap, and all sites have a head start of 4 ms in it | 55.9; 52.3; 54.4 | 54.2 |
| No gap, and the folder is in memory, where a sync costs nothing | 51.0; 50.2; 53.4 | 51.5 |

**Our guess was wrong.** The last row bounds what any quicker sync can give, and it is inside the noise. What gained, by 5 to 8% in each round, was the way of waiting.
A site used to give its core back and sleep on a semaphore. Our explanation, which we did not measure, is that the core then fell idle, or that the kernel woke the site beside the core's next node.

## The decision

- **A site waits in the queue** (f3f05698). It hands its core on as at the end of a turn, and the appender queues it with the earliest possible time.
  The appender thereby takes part in handing out cores, so a new one wakes every node that its predecessor may have been about to wake.
  The site's sleep can use up a `wake` that was meant to give it another turn, so `Bounds.resume_turn` gives that back.
- **A waiting site ends the gap**, unless each core has 16 or more nodes to run. On 32 cores this gains 2% at most. On 4 cores, with all 920 nodes,
  it raised the appender's CPU time from 3.7% to 6.0% of the nodes', and there the other nodes hide the wait. The 16 was chosen between those two cases, and not tuned.
  The appender looks for such a site four times in a gap. The experiment woke it at once, which takes one more descriptor and a system call by the site.
- **Syncs do not overlap.** It gained nothing that we could measure. It would need a descriptor for each sync, so that neither takes the other's error, and acknowledgements in order for the holders.
  Try it again if a folder in memory ever becomes clearly quicker than one on the disk.

`tests/cluster/test_waiting_for_syncs.py` makes one sync slow, in the site's own log or in a holder's, and checks that the client is answered only after it.
The same test must notice a planted bug that returns before the sync.

## Emptying the log at a stop

Closing the disks took 0.9 to 1.2 s at the end of each `run continental`. [We had thought](the-last-seconds-of-a-command.md) that it waits for the disk.
But on a copy of the files, with nothing else to do, it took 0.47 s of wall time and 0.75 s of CPU time. One process decoded 51,000 writes and put them into 120 files,
with threads that took turns at the interpreter's lock. In a real stop it also shared that lock with the thread that reaps the nodes.

Now one child process for every eight sites does it, up to one for each core (b2554282). Each file is committed and synced exactly as before, and the log is deleted only after all of them.
If any child fails, the host goes through all sites itself, which is also where damaged files are mended. Fewer syncs would have been possible, but were not needed.

In three runs on 32 quiet cores, emptying the log took 0.28 to 0.44 s, and closing the disks 0.48, 0.56 and 0.60 s in all. The first 0.2 s pass before the children start,
probably because the fork server is busy reaping 800 relays. The disks now close while the relays end and the traces are sealed, which together take 0.7 s or more, so that delay costs the command nothing.
