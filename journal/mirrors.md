# Mirrors below the protocol

Mirrors are replaced by [three copies](three-copies.md).

**Problem.** A ledger is safe on two disks, but placement puts nearby sites on one machine, where two disks are one.

**Options**, weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Place the two ends of every ledger apart | Demand joins nearly every site to some 25 others, and any outside client may add a pair. It would also cut the quickest links. |
| A third party in the ledger protocol | The protocol would have to know about machines, and `sim` and the models would have to follow. |
| Send only the nearby ledgers' frames, to whichever machine answers | After a failover the history is in pieces on several machines, and the loss of any one piece is a hole. Nothing mends it when a mirror's machine is replaced. |
| Ship the disk's log, whole, to one other machine | Chosen. |

A mirror holds a prefix of the disk's writes, as opaque rows. A new mirror is first sent all that it lacks, so any one mirror
can restore the disk, and the one with the latest write is the best. A restored disk may lack its last writes for distant
peers; to the protocol that is a rollback, which it already mends. Only a write with entries for a nearby peer waits for the
mirror.

Three holes were found by thinking through crashes, and each has a test:

- A node dies between its own sync and the mirror's. Its next life reads the write and treats it as safe. So a node ships
  before it reads its disk.
- A paused mirror wakes and applies a write from a connection that was given up, cutting off later writes that it has
  acknowledged since. So only a site's newest connection may write.
- A `rollback` fault rewrites the log under the mirror. No time is used twice, so the place and time of the mirror's last write
  show whether the two still share a history, as a term and index do in Raft. If not, all is sent again.

The cost is that a host cannot join while another is missing: the missing one might hold the newest mirror.

## One stream for each machine, and a wait one write later

**Problem.** Each site had its own thread and connection, and stood still until its write was on the mirror. A site may
reach the end of `disk_ms` at once in wall time, so each such write cost a whole round trip and a sync. On four virtual
machines of 4 cores, `continental` gave 3,990 requests a wall second with these mirrors, and 8,560 with none.

| Option | Why not |
|---|---|
| Batch and overlap, and still wait for one's own write | It saves CPU time, but 2 ms of simulated time must still hide a round trip of 2.4 ms. |
| Wait only under `up`, since built-in clients die with their machine | The main job would measure a weaker promise than clients get. |
| Hold back only what leaves the machine: clients' events, and traces | No wait at all, but a trace could tell of a pair that no restored ledger has, and the audit would need a new kind of gap. |
| The second site's write waits for the first site's (chosen, 837d966) | |

An entry is agreed once both sites have stored it, and they do so one after the other. Two copies on two machines need only
the first of those writes on the mirror. It began at least `disk_ms` before the second did, so there are two `disk_ms` to
hide the round trip in, and mostly more. The rule goes by time and not by entry: a write waits for all that its nearby peers
began `disk_ms` earlier. That needs one shared cell for each site, and no knowledge of ledgers. A restored machine may have
an entry at its author only, as after a crash of both sites, which the protocol mends.

The appender sends each batch before it syncs it, with three under way at most, and the server commits whatever has come in
one sync. Its table lost its index, which had cost a page for each site in each commit. The columns are the same, so old
files need no conversion.

**Does it still hold?** Three hosts ran `demo` with 40 ms added each way to the mirrors, and six outside clients asking
between two sites of one host. At a random moment that host was killed and its folder deleted, and the bytes on their way
were dropped. Then every key was asked for again.

| Code | Machines lost | Pairs told | Missing or different |
|---|---|---|---|
| As chosen | 25 | 826 | 0 |
| The wait taken out | 8 | 266 | 5 |

**A race that only the figures showed** (04ce816). Like runs gave 24,510, 24,526 and 24,567 requests a simulated second.
A site waited for its peer's writes, and then asked again whether they were mirrored. A peer that was behind in simulated
time could write in between, and the answer turned to no, so the write ended one poll later than under `sim`. Since then
every undisturbed, paused or partitioned run has given `sim`'s 24,534.

## Joining while a machine is missing

A host with whole disks needs no mirror. The hard parts are to know that they are whole, and to know otherwise that no
missing machine has a newer mirror.

For the first, heartbeats carry the sum of the times of a machine's last writes, and the others remember it. A backup has a
lower sum. One that was taken after the others last heard from the machine would pass; it does harm only if the mirror is
missing too. No host remembers anything after all have stopped, so a run still starts only with all its machines.

| Option for the second | Why not |
|---|---|
| Take the newest mirror among those present | A machine that is only cut off may have a newer one, and confirmed pairs would vanish. |
| Record each change of mirror at a majority | With four machines split two and two, a machine could not change its mirror; with three, no empty one could join. |
| Each mirror is told which machines may follow it (chosen) | |

The successors are the machines that were present, so one that is gone for good drops out after two seconds. An empty host
waits only if a missing machine is a successor of the latest mirror, or if it finds no mirror. The price is that a machine
whose mirror fails while it has no successor cannot move to one that comes back.
