# A host without nodes, and a `run` on the council

This replaces the keepers of [recovery](recovery.md). Its copies of checkpoints stay.

**Problem.** The keepers were a Paxos of their own, one of five ways in which `cluster/` agreed. Each pushed its report to every other, and each
decided on timers of its own when to propose. The rules were spread over eight files with threads and sleeps, so only whole clusters could test them, and
their Spin model shared no line with them. A loss stopped a run for about 11 wall seconds, of which 4.4 were silence and agreeing.

## The design

A *host* (`cluster/machine/`) has one asyncio loop and no nodes. Every 30 ms it sends the council its report, takes the *map*, and starts or
ends its *shard* so that its machine matches. The shard is the process of `cluster/host/`, unchanged. All policy is in `decide`, which
is given the map and the reports, and returns the next map.

| Question | Chosen | Weighed against it |
|---|---|---|
| What is an entry of the log? | A whole map. | Named changes need an `apply` with a case for each, and a lost leader may commit only the first of several. The council saves its state whole anyway. |
| Who places the nodes? | `decide`, through a function that it is given. Each host weighs the network as it starts. | We expected seconds, and planned a second round in which one host would report the placement. Shifting the borders takes 0.03 s for 920 nodes and 0.27 s for 9,200. Only the weighing is slow, at 0.12 and 0.93 s. |
| Who holds which parcel? | Every report says so, so a recovery is one decision. | The keepers asked in Paxos's first phase. |
| When is a machine lost? | When its right to serve has lapsed, after 1.5 s. A new leader waits only 0.75 s for reports. | With a full silence after each election, the leader's loss would cost 0.75 s more. |
| Two machines fail together | Nothing is decided while another machine has missed three reports. | Their last reports are up to 0.25 s apart, so there would be two recoveries. |
| When may old parcels go? | As soon as a host has stored a map with a later checkpoint. | The keepers waited until all knew of it. The log now orders that decision before any recovery. |

**Some things cannot be the council's.** It has fixed members, and `--resume` may have others. A finished run must show its result with no quorum, and
a host with a checkpoint of another build must change no byte. So there is a *roll call*: two hosts exchange their commands' digests and the last maps that they
stored. From those each works out the same council to join, or founds one if all are there. The council's key is derived from its name and the command, so
hosts that differ never meet in it. A result spreads by the same exchange, since nothing can change it. This one mechanism replaced
three: the keepers' reports of strangers, a separate server for a machine that had missed the end, and the adoption of other folders' votes. We first meant `decide` to adopt
an earlier map from the reports. That fails when a run goes from seven machines to five and back: two folders then hold the log of a council whose name the five reuse.

A host calls the others only while its shard does not advance. Its report then names those that it misses, and of two that miss each other `decide` leaves one out.

The stored map keeps the name `generation.json`, with format 2. An earlier release therefore refuses the folder, and does not take it for a run that never began.

## How it is checked

`tests/cluster/test_deciding.py` has the cases, and then lets the council's simulator drive the real `decide`, with hosts that delete parcels as early as
real ones may. That replaces `recovery.pml`. It fails within a second if a checkpoint counts before all have copied it, if a finished map may change, if a lost
machine is overlooked, or if a report of an earlier generation is believed.

## What went wrong

- A finished run without a council had its map only in memory, made from `summary.json`. A resume with traces missing wrote that file again with
  unchecked nodes, and the next resume believed it. The map is now stored first.
- A report's list of parcels was read before its `copied`, so it could promise a checkpoint and not hold it. We found that in writing the cases.
- A host without work left at once on SIGTERM. The keepers' working machines were always a majority, but two working machines may have three idle
  voters. An idle host now stays for as long as the map says that the run is stopping.

## How `up` attaches

- `Shard` has its own epoch, and `LocalShard.match` compares shards, not generations. Add the holders of a shard's log to `Shard`, and the live faults to `Map`.
  A decision that leaves a `Shard` equal leaves its process alone, so restarting only lost nodes needs no change to the host but a table of attempts in place of one.
- In `decide`, `_lives` and `_are_enough` are for both modes. Under `up`, put `Away` and `Assign` where `_rewind` is called. `Map.lives` already drops a machine exactly when its right has lapsed,
  with one exception that `up` must not copy: a new leader drops a machine without a report after 0.75 s, and must wait for `view.lapsed`.
- `LocalShard._move_files` is the only code that knows of parcels. Under `up` its first step is to fence and fetch the copies, and it has no second.
- Pass `member.right_until` down the shard's standard input, as the kept checkpoint is. `Seat.exchange` returns a blank map after 4 s without a right, which ends the shard. Under `up` it should only fall silent.
- `Seat._first_map` is where a restored or converted cluster draws its history. `Folders._map_of` is where old folders become a map.
- Then `host_for` has one case, `placement/exchange.py` can go, and `cluster/host/` and `cluster/machine/` can take the names `shard/` and `host/`.
- The shards still send heartbeats to all, and a roll call at the start and the end costs each host a handshake with every other. Both matter only beyond some hundred machines.
