# `up` on the council: only what was lost starts again

This replaces [the majority](majority.md) and [the takeover](takeover.md). It builds on [the host and its shard](host-and-shard.md), and on [three copies](three-copies.md).

**Problem.** Under `up` the hosts agreed in four ways: a Paxos for takeovers, reservations of the clock, grants in heartbeats, and gossip about faults. Hosts that were started by hand
had a fifth, for the copy of the user's code. Each round of fixes found new losses between them. A takeover restarted every host, so bystanders were silent for 3.5 wall seconds on loopback
and 7 on real machines, and a second loss during a takeover was never taken over.

## The design

The map has each shard's state: `starting`, `serving`, `ending` or `away`. `follow`, in `cluster/decisions/takeover.py`, moves shards along those from the hosts' reports. A host
starts and kills processes until they match. Everything else reads the map from shared memory: a bridge waits for exactly the shards that are live, and a holder takes writes from exactly the epoch that it shows.

| Question | Chosen | Weighed against it |
|---|---|---|
| Where do inherited nodes run? | In a new shard, with a number and a folder of its own. | Adding them to a running shard would rewire its shared memory. Moving old files aside had lost a backup its log. |
| What does a machine do that is back from a pause? | Its shard is killed, and starts with a new epoch. | It used to go on, and grants told it how far to catch up first. That took its own Spin model. A restart is a path that every takeover tests. The price is that a pause of 1.5 s is now a crash to the nodes. |
| How do shards share a port? | The host hands each call to the shard that its first five bytes name. | A port for each heir would not be in anybody's firewall rules. |
| How do children learn the map? | From a memory file with a checksum. | `generation.json` cannot be written on a full disk, and a lock could die with the host. |
| Who inherits? | A spare, or else two holders, half each. Only a shard of three quarters of a machine's share is split. | Splitting every time doubles the shards at each loss. |
| Does `down` need the council? | No. The shards audit whoever is there, and the hosts pass the summary round. | The survivor of two machines could never be stopped with an audit. |
| Where is it noted that a fault has fired? | In the map, for faults with `when`. For the others, a rollback is a write, so the time of a site's last write shows it. | The first plan put a record into the site's log. That has no place for a relay's faults. |
| Which copy of the user's code counts? | Each host offers one. The leader picks when every shard is away, and prefers that of a host that has run it. | The launcher asked the hosts, and took silence for a cluster that had stopped. |
| Does a stopped voter keep its seat? | Yes, unless another host can take it. | Hosts that were stopped seconds apart shrank the council to the last two, which the next start then needed. One that is killed still loses its seat, or two could not go on after losses one by one. |

**A new life does not end the old one's right.** A replacement can report while its predecessor is only cut off. So `View.lapsed` takes a life, and counts from the last report of any earlier one.

**A host vouches for a shard's end without seeing it.** A process that waits for a dead disk cannot be killed. The host therefore takes the right to serve from its whole machine until that process is gone, and reports at once.

## How it is checked

`tests/cluster/test_deciding_under_up.py` lets the council's simulator drive the real `decide`. Its hosts go on serving until their rights run out, even after they are replaced. No decision may
leave a serving shard behind, and after the faults every node must serve again with whole copies. A leader that does not wait for an earlier life fails that. `tests/cluster/wires.py` breaks single wires between real hosts.

## What it costs

These compare fe53dc11 with the commit before the merge, both compiled with `-O1`, on four cores of a busy machine.

| | Before | After |
|---|---|---|
| `up` of `demo` on one machine, in wall seconds | 1.2, 0.9, 1.3 | 1.7, 1.3, 1.6 |
| `run` of `continental --scale 0.15` on one machine, in turn: CPU seconds | 31.7, 28.4, 32.4 | 33.0, 36.9, 33.3 |
| The same, shorter and side by side on two cores each: the mean of six, and the range | 26.5 (24.0 to 31.0) | 27.5 (24.3 to 31.9) |

A `run` on one machine has no host, and its writes gained only a few stores. But these figures are too noisy to rule out a loss of some percent.

We had hoped that `cluster/` would shrink by thousands of lines. It did not: the copies, the census, the founding and the host's side of `up` are about as long as what they replace.

## What went wrong

- **A shard took live faults from its own file, as under `run`.** A backup that was unpacked over a folder left the newer file beside the older map. Two wipes that had long fired then caught both sites at once, and a ledger was gone. Only the map counts now.
- **A machine that was sent away was taken over at once,** whatever `--take-over-after` said, because `decide` has no clock for a machine that still reports. That host now times it, and says when it is overdue. Meanwhile it may try again by itself.
- **Sending a machine away was not enough.** With three machines and one broken wire, it stayed on the other's list of holders, so no write was confirmed. It now counts as ailing until its host has reached all the others again.
- **Starved hosts keep no leader.** Two clusters of five stood still for a minute on four cores that busier programs also wanted. Each idle host takes about 4 to 10% of a core, spread over many small wake-ups, so a profile showed nothing to cut. With fourteen busy loops on their one core for 30 s, five hosts stopped, and then went on with a clean audit.
- **With two machines, the survivor is silent at once.** It used to serve until its reservation ended, some ten seconds later.
