# A majority, and a right to serve

This replaces "Joining while a machine is missing" in [mirrors](mirrors.md). Its reservations are in turn replaced by the clock mark of [three copies](three-copies.md).

**Problem.** Outside clients' records showed two broken promises that the audit passed.

1. With three hosts, Y was paused while X delivered a request. X came back from a backup and asked only Y, which remembered
   X's disks as no newer than the backup. The request was lost, its position was given again, and X's clock went back.
2. With two hosts, a's machine was paused until b's use had been refused as `lease_over`. When it woke, it served a's use at
   the simulated time at which it had stopped.

Both are one mistake: a host acted on knowledge whose age it could not tell.

## What a host must hear

| Option | Verdict |
|---|---|
| The others remember how new a machine's disks were (the old way) | A paused machine remembers the past. |
| Join only when all machines answer | Sound, but one machine that is gone for good would keep every other from restarting. |
| Hear from a majority, counting oneself | One's own folder may be the old one. `join.pml` loses a write in 29 steps (`HEAR_A_MAJORITY`). |
| Hear from N − majority + 1 others, and from the recorded mirror (chosen) | Holds on one to five machines. With three, both others are needed. |

We had turned down a majority before, because two of four machines could then not change their mirror. That is true, and it is the price.

Consensus is not needed, because each reservation has one writer. It rides the heartbeats, one at a time. Four details
each took a counterexample, on paper or in Spin:

- **A limit must come down.** An idle cluster runs at speed 20, so it reserves 200 simulated seconds. If the load then comes and a
  host restarts, everybody has to simulate that stretch. A register that only rises would be simpler, and was rejected for this. So each machine stores
  the last word that it had directly, and heartbeats must be in order across restarts of either side. They are ordered by the
  receiver's stamp that they echo. Version numbers do not do, since an emptied folder reuses those that reached only a minority.
- **A mirror's epoch starts with the host's first simulated time,** and that time is reserved in a round of its own. Otherwise a dead
  incarnation's unfinished choice could outrank a later one. Taking every machine that anybody names would be sound, but a stale
  word would make a host wait for a machine that is gone.
- **An emptied machine must get back what it had recorded for others** (`LEARN_NOTHING`). Two losses in turn show it.
- **Its earlier answers must have lapsed first** (`NO_WAIT`). It can record a reservation, lose its folder, and learn from
  three others that do not have it yet. That needs five machines. So answers count only for two seconds, and a host
  that does not hear everybody listens for that long before it asks.

The reserve is ten wall seconds at the usual speed under `up`. It is a trade: the survivor of two machines serves for so long, and a
machine that restarts skips so far. The others run unpaced until they reach it, so at a fixed `--speed` the skip costs little wall time.

## The right to serve

| Option | Verdict |
|---|---|
| Ask every machine for its time before each command | Exact, but a round trip for each use, and a dead machine stops all. |
| Grants between neighbouring bridges | With X and Y paused, and only Y next to Z, X has Y's grant before Y has heard of Z's time. |
| Grants in the heartbeats, which go from all to all (chosen) | No cost for a use but a look at shared memory. |

A grant says how much longer the sender's bridge will wait for the receiver. A fixed length is wrong (`GRANT_IN_FULL`): the bridge may
be about to give up. It is timed from when the heartbeat was sent, which the receiver bounds from its own echoed stamp, since
heartbeats wait in a paused machine's socket (`TIME_FROM_ARRIVAL`).

A site cannot wait for ever for a silent machine, and cannot tell a dead one from one that has gone on. Giving up on it after a
while brought the late use back (`GIVE_UP_ON_THE_PEER`): pause a's machine, let b's go on, and then swap the two. So a site
serves again, but not while it has an unused pair with that machine.

What remains: while no machine has gone on alone, two sites' times may differ by their route's delay. So one end's use can
succeed just after the other's was refused. Both stamps are true, and "Leases end first" holds.

The outside check found both this and a worse case, in its random runs. When a third machine died, nothing tied the two
ends' times any more. One end was refused, and 0.4 wall seconds later the other opened the pair and used it. We first held every
`lease_over` until the peer's heartbeat showed a later time. That would cure both, and we dropped it before it ran: a blocking client that is
late once stays late for ever if each refusal takes longer than the gap between its pairs, and a peer may lag by a whole route's delay.
So only pairs that were under way when some machine was lost are held.

## Replays and strangers

A replayed heartbeat was ignored, except that its stamp was echoed from then on, so the real sender took our heartbeats for stale. Now a
stamp that cannot be trusted is echoed once, in an answer of its own, and is not kept.

Connections without the key held a descriptor for ten seconds each. A shorter timeout only raises the rate that it takes, and
refusing new ones locks the real hosts out. Now a sixteenth of the descriptors may wait, and the oldest is shut down for a new one.
That holds for the control port, the bridge behind it, the mirror port and the exchange of placements.

## A granter that has restarted

The outside check found a sequence that `away.pml` lacks, in one of about forty random runs. One of two machines is paused. The other goes on, is killed,
and starts again after the first has woken. Its new host had not acted yet, so its grant said "from time 0 on", and the woken site used pairs with old stamps.

A host that has been away now takes such a grant only from the time at which the granter starts, and takes none from a host that does not know that time
yet. Doing so for every host was rejected on paper: a joining host starts well ahead, so each return would stall the clients of all the others.

`away.pml` has since got that restart, and each half of the guard has a counterexample (`TRUST_A_NEW_HOST`, `TRUST_A_GATHERING_HOST`). It takes
every machine whose grant has run out to have been away. The code asks for a pause; it relies on a machine that was only cut off having gone past the pair's end itself by the time that
the other has gone on, died and started again.
