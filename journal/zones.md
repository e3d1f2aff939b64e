# Zones

This builds on [one rule for choosing machines](one-record-of-health.md#choosing).

**Problem.** The first five lines of the hosts file voted, and each shard's copies were on three lines in a row. People list machines by rack, so both were as badly placed as they could be.
With nine hosts and clients attached, a power cut of the first three silenced all 18 sites until the machines were back. When the last three lost their disks, 15 of 2,282 confirmed requests were lost.

## Decision

Every duty is done by a group, and `cluster/choosing.py` gives each group a *crowding*: one for each two members that may fail together, and ten for each three.
`choose` fills a group so that this stays low. `exchange` swaps one member if that lowers it. The leader uses both for the voters, and each owner for its holders, so one rule spreads things at the start and after a loss, a join or a drain.
Each exchange lowers a number that cannot go below zero, so nothing goes back and forth.

| Question | Answer | Why |
|---|---|---|
| Who knows a machine's zone? | Its host reports it, and the map keeps it. | Zones are then no part of what all hosts must share, so a cluster that is up can be given zones by a rolling restart. Old maps and logs simply have none. |
| Who founds the council? | Still the first five lines. | A host with an empty folder must work out the same first voters as every earlier release did. The leader then needs one to four exchanges, which are over before the nodes have started. |
| How many vote? | The most, up to five, of which no zone has half. | With zones of three, one and one machines, five voters cannot outlive the large zone. Three can, though they no longer outlive any two machines. Whoever names zones has said which loss is the likely one. |
| And with no zones? | Lines within a third of the file count as one zone. | Five or fewer machines are placed as before. |
| What if the only machine of a zone does not answer its owner? | The owner takes another holder, and tries again after 15 s, 30 s and so on. | A zone that outranked silence would stop that shard's writes for good. The pause ends when the council has lost the machine and has it back. [A trial has since replaced this](bugs/a-hiccup-moved-all-copies-into-one-zone.md). |

`cluster/tolerance.py` works out what can be lost from the same map. It counts only whole copies, although the model shows that an heir can often splice partial ones.

## What failed

| Tried | What happened |
|---|---|
| Crowding as pairs alone | With 12, 15, 18, 30 or 60 unnamed lines, the voters got stuck at a choice such as 0, 1, 4, 10 and 11. That has fewer pairs than an even spread, but its first five lines have a majority. Counting threes mended every size from 6 to 19, and 30, 32 and 60. |
| Growing the council one seat at a time, as before | The simulator's seed 54 lost a zone while three voters were becoming five. Of the four in between, two were in that zone, and the council stood still. It now grows in one step, which the Spin model checks too. |
| Breaking ties by the next line | On paper, the first machine of each zone would hold six copies of nine shards, and the others none. Ties now go to the machine with the same place in its zone. |
| Thirds of the file as unnamed zones | On paper, lines 1 to 3 of nine could still have three voters, since racks need not begin where thirds do. |

A new holder could first be filled as a fourth, so that three copies are always whole. We kept the handover's way, in which one holder is dropped and writes wait for one decision. The dropped holder keeps its copy until the new one is whole.

## Machines that name no zone

Their hosts have an older hosts file, and `status` counts them as being in any zone. Three other places took "no zone" for the name of one, and each now has a test.
A `run` went on without half of its machines if none of those named a zone. A slow machine gave up the only copies outside one zone if another machine named none.
And `status` had its own idea of when a `run` goes on, so it promised the loss of a zone that the leader would wait for, as with two zones of equal size. Both now ask one function.

## What it gains

Nine hosts with four nodes each ran on four cores that other programs also used, with a client at each of 18 sites. Silences are the longest of any site, in wall seconds, in one run each.

| Lost | Build | Other sites | Moved sites | Confirmed requests lost |
|---|---|---|---|---|
| The first three | Before | Until they were back | The same | 0 |
| The first three, with the leader | With zones | 2.9 | 7.4 | 0 |
| The last three, with their disks | Before | 1.9 | Until they were back | 15 of 2,282 |
| The last three, with their disks | With zones | 3.8 | 8.0 | 0 of 1,240 |

With no zones named, the same two losses gave 2.7 and 8.9 s, and 2.0 and 6.4 s, and lost nothing. Most of a moved site's silence beyond 4 s is the heirs' wait for a core: `benchmarks/lost_zone.py` on 32 cores gave 1.7 and 4.6 s.
A second run of the table's two losses with zones gave 3.0 and 8.7 s, and 2.0 and 7.2. With `continental` at its peak, on 32 cores of which other machines took much, the benchmark gave 2.7 and 7.9 s.

The simulator's schedules lose a zone three times each, in 14 layouts, and as soon as the map says that it may go. Taking out any of five rules makes them fail. With all of them, 440 schedules passed.
In Spin, a zone that is lost before the voters are spread loses a decision, and a list within one zone leaves an heir with nothing.

## On real machines

Hosts on one machine lose no unsynced write. So six virtual machines, with a round trip of 3 ms, ran a ring of 12 sites and 12 relays under `up`, in three zones of two. The code was 04ff9930, with the first of [the changes for many hosts](a-crowd-of-hosts.md).
The asyncio client kept six requests open at each site, and asked each ten times a second. A zone was cut off, and within about a second lost its power and all that it had not synced. These three came one after another, on one cluster.

| Power cut | Others silent, wall s | Moved sites | Accepted so far | Lost |
|---|---|---|---|---|
| A zone with the leader and two shards. It came back with its folders. | 2.5 to 2.7 | 7.3 to 7.8 | 7,088 | 0 |
| The zone of the next leader, which had inherited those and so had four. It came back empty. | 2.6 to 2.9 | 8.4 to 9.2 | 11,289 | 0 |
| All six machines, with 38 requests open | | | 11,840 | 0 |

After each, new connections read every accepted request again at both its sites. Both had to give the same deliveries and outcome, and those that the client had been told. The last audit found no violation, and named the lost spans of the traces as unchecked.

The second row misses the 8 s that we wanted. The others stood still again for 0.9 s from 5.4 s on, which we take for the heirs' coming in. So the moved sites seem to have needed two or three seconds more before they answered. We did not trace that.

## What is left

- A zone that comes back after a takeover votes and holds copies again, but its machines are spares. They get nodes only from the next takeover.
- Heirs are chosen by load and by their copies. A handover does not keep the zones' loads even.
