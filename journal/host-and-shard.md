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
| When is a machine lost? | After 1.5 s of silence, which is as long as a right to serve. A new leader waits only 0.75 s for reports. | With a full silence after each election, the leader's loss would cost 0.75 s more. |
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

## What a loss costs

Five hosts shared six cores of a busy machine, and two of them fell silent at once. Each figure is one run's `stopped`, in wall seconds.

| Network | The keepers, at df732b1 | The council |
|---|---|---|
| `continental --scale 0.15`: 138 nodes, so as many for each core as `continental` has on five machines of 8 | 5.3, 5.2, 5.4 | 3.0, 2.7, 2.8 |
| `continental`: 920 nodes | 11.6, 11.8, 12.3 | 9.9, 8.7 |

**We wanted at most 6, and on six cores `continental` misses that.** In one run of 9.6 s, the decision came 2.0 s after the loss of the leader. Ending the old nodes took 0.8, putting files in
place 1.2, making the shards 0.7 and starting the nodes 5.2 at most. All but the first is work for the cores, so 24 cores should take about 4 s in all. That is not measured.
Nearly all the gain is the shorter silence. We did not measure the gain of loading the next shard's modules beforehand by itself.

`benchmarks/two_losses.py` gave `sim`'s traces for all ten pairs of the smaller network, both at once and 2.5 s apart. The second case was one stop of 6.0 to 7.8 s for both losses, with the gap in it, on a machine
that had ten times more work than cores.

## What went wrong

- **A silence of 1.5 s can stop a run for ever.** With 920 nodes on one contended core, their start kept the hosts from a turn for up to 2.4 s. The council went back, which
  started them again: nine times in 400 s, with no checkpoint. Now each recovery after the first stretches every timeout by half, and each checkpoint takes a quarter of such a step back. The same run then finished in
  163 s. Lowering the shard's priority was rejected on paper, since it would yield to other people's programs too. With 150 nodes a core, the longest such gap was 0.7 s.
  A test with real hosts that stall did not show the fault, since two voters decide nothing while one of them stalls.
- A finished run without a council had its map only in memory, made from `summary.json`. A resume with traces missing wrote that file again with
  unchecked nodes, and the next resume believed it. The map is now stored first.
- A report's list of parcels was read before its `copied`, so it could promise a checkpoint and not hold it. We found that in writing the cases.
- A host without work left at once on SIGTERM. The keepers' working machines were always a majority, but two working machines may have three idle
  voters. An idle host now stays for as long as the map says that the run is stopping.

## How `up` attaches

- `Shard` has its own epoch, and `LocalShard.match` compares shards, not generations. Add the holders of a shard's log to `Shard`, and the live faults to `Map`.
  A decision that leaves a `Shard` equal leaves its process alone, so restarting only lost nodes needs no change to the host but a table of attempts in place of one.
- In `decide`, `_lives` and `_are_enough` are for both modes. Under `up`, put `Away` and `Assign` where `_rewind` is called. `up` must also ask `view.lapsed` before it takes a machine to be away,
  since `_lives` lets a new leader drop one that has no report after 0.75 s.
- `LocalShard._move_files` is the only code that knows of parcels. Under `up` its first step is to fence and fetch the copies, and it has no second.
- Pass `member.right_until` down the shard's standard input, as the kept checkpoint is. `Seat.exchange` returns a blank map after 4 s without a right, which ends the shard. Under `up` it should only fall silent.
- `Seat._first_map` is where a restored or converted cluster draws its history. `Folders._map_of` is where old folders become a map.
- Then `host_for` has one case, `placement/exchange.py` can go, and `cluster/host/` and `cluster/machine/` can take the names `shard/` and `host/`.
- The shards still send heartbeats to all, and a roll call at the start and the end costs each host a handshake with every other. Both matter only beyond some hundred machines.
