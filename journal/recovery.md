# A lost machine costs only time

[The host and its shard](host-and-shard.md) has since replaced the keepers and their model. The copies are as described here.

This replaces what [failing machines](failing-machines.md) says of `run`. It builds on [checkpoints](checkpoints.md).
[Cheaper checkpoints](cheaper-checkpoints.md) has since replaced its hard links and its interval, and [moving nodes](moving-nodes.md) its placement.

**Problem.** When one of four machines stayed away, a `run` delivered 19% less, left 639 requests unsettled, and was of no use.

## The design

A run with no outside client can be computed again, so recovery is a resume by the survivors. What must be agreed is who they are,
where they go back to, and which summary counts.

| Option, weighed on paper | Verdict |
|---|---|
| Roll back within the running hosts | Every part of a host would need a way back: bounds, bridges, the write log, the audit. The placement is fixed in shared memory before the fork. |
| The host executes itself again | It could not vote or serve files while it restarts, which is when the others need it. |
| A keeper that starts a new host for each generation (chosen) | A host stays as simple as it was, and every start takes the path that `--resume` tests. It costs one more process. |

The keepers run Paxos, with a generation's number as the ballot. Promising a generation kills the host of the last one. The summary is a
second value in the same ballot. Everything else is read off reports that each keeper pushes to all the others: who hears whom, what is
copied, what is kept. So there is no leader whose loss needs its own code.

Ranks keep their numbers. Renumbering the survivors would have needed no change to the host, but the launcher's folder, `status` and the
names of the folders all go by rank.

A stale host is fenced three times: its keeper kills it, its heartbeats have another key, and it names its generation in each TLS
handshake. Without the last, a paused rank 0 could wake and send its audit or its checkpoint to the next generation.

A generation has no mirrors and no reservations. They guard what outside clients were told, and here nobody was told anything.

## What the model showed

`recovery.pml` was written before the code. Each of these switches gives a counterexample:

| Without | What breaks |
|---|---|
| A majority, the fence, waiting for a majority before printing, or carrying an accepted summary on | Two results |
| Distrust of a keeper that has just started | Two results: an emptied machine and a stale one make a majority |
| Counting a checkpoint only once it is copied | Nothing to go back to |
| Waiting until all members have accepted, before a generation deletes anything | The same, in 24 million states with four generations |
| Waiting until all know of a checkpoint, before the last one is deleted | The same, in 40 million |

The last two hold with three generations, so we first took them for needless. They are too slow for the tests.

## Copies

Each machine's *parcel* goes to the next two. Traces only grow, so a parcel is a list of lengths, and the holder fetches what it lacks. A
machine's own parcel is hard links. A disk can be wiped or rolled back, which would spoil the last checkpoint's copy before the next one
counted, so a parcel has a log of its writes instead.

The map is divided anew after a loss, and each machine gets the part whose files it has most of. Giving the lost nodes to their two holders
would move less, but those two would carry half as much again, and set the pace for all.

The live audit goes with the parcels. We first meant to keep its rounds and the checkpoints apart in time. That would let a long round put
off a checkpoint. Instead each parcel has the rounds since the last checkpoint, and a checkpoint has the audit of its earliest parcel.
Traces are dropped only behind that.

## On real machines

The manual has [the figures](../docs/machines.md#what-a-loss-costs). Of the 8.5 s after a machine was destroyed, 4.4 were silence and
agreeing, 1.6 putting files in place and 2.5 starting the nodes.

**We wanted at most 30 wall seconds done again, and had 55.** A checkpoint held the nodes up for about 0.9 s, so the default interval grew to 46 s,
and the machine was destroyed 8 s after the next one, which was still being copied. With a save that costs so much, no interval gives both 30 s and
a cost of 3%.

**Packing took about 4 s of the copying, and grew with the run in a recovery.** The log held raw writes, so each checkpoint unpacked the disks'
packs in Python, and each recovery packed a moved site's whole history again. The log now has the packs as they are stored (b025c9c).
We also tried compressing traces for the wire. zlib gave 3.1 times at 114 MB/s, and 3.7 times at 125 MB/s with the records' bytes
transposed. That is no quicker than the links were, so it was not built.

**The first series of random faults found a spoilt checkpoint** (b025c9c). After a recovery, a keeper pruned its copies at once, and deleted the disk
logs that it had just fetched, since no parcel of its own named them yet. The next checkpoint then had a hole, and the second recovery failed with
an error. The model has no files, and in most tests every machine held every parcel. Our first test for it passed on the faulty code too,
because the demo's few sites had stayed where they were.

## Not built

Nodes are not moved off a machine that is only slow, and `up` does not restart a lost machine's nodes elsewhere.
