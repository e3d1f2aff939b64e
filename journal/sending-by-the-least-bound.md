# Sending by the least bound

This replaces the gaps and thresholds of [the bridge's entry](the-bridge.md#how-much-to-hold-back).

## The problem

Four hosts on one machine kept about 70% of one host's rate, and [half with 2 ms added](hosts-on-one-machine.md). A cluster that stays up held
[half of `run`'s speed](three-copies.md#what-it-costs). We wanted 90%, 75% with 3 ms added, and 80%. Nobody had yet traced a cycle across a border.

## One cycle, traced

A build for the purpose (1ae21eea) notes each wake-up, turn, write, raised bound and packet, with its wall time. Its `critical_path.py` then walks back from
the last event, always to whatever that event was waiting for. This is the old code, on two hosts of two cores with 3 ms added. The network is
`generate continental --scale 0.15`, and the folders were in memory.

| One crossing | Wall ms |
|---|---|
| A raised bound waits for the next packet | 0.81 |
| The packet, of which 1.5 were added | 1.95 |
| Woken nodes wait for a core | 0.37 |
| Their turns | 0.14 |
| In all | 3.27 |

The quickest cut link has a round trip of 4.15 simulated ms. Two crossings allow a speed of 4.15 / 6.54 = 0.63, and the run held 0.64.
With no waiting for a packet or a core it could hold 0.99. So the wait for a packet was the part to shorten, and the queues were not.

The trace also showed two costs that are no waits. The nodes took 58 turns in a simulated ms, where one host takes 43. And a packet costs about 0.2 ms of processor
time, so sending more often gives back what it gains.

## A model to choose with

Like runs on a shared machine differed by half. So we compared rules in a throw-away event model of the real maps and partitions, with cores, turns, packets
and syncs at about their measured costs. For the traced case with a disk, it gave 0.69. For 16 machines with round trips like those of our virtual
ones it gave 0.52, where eight of those held 0.4 to 0.68. It knows nothing of caches, or of the hosts' own processes.

These are its speeds for four hosts of 8 cores and `--scale 1.3`. One host holds 1.05, with 538 turns in a simulated ms. Each row is a change to the first.

| Model | No round trip | 3 ms | Turns, with 3 ms | Packets, with 3 ms |
|---|---|---|---|---|
| As it was | 0.95 | 0.72 | 728 | 18.7 |
| Border nodes go first in the queues | 0.98 | 0.72 | 724 | 18.0 |
| Inner nodes wait for half of their round trip, as on one host | 0.96 | 0.76 | 574 | 24.3 |
| Border nodes wait for a tenth, not a quarter | 0.97 | 0.75 | 744 | 14.8 |
| A packet leaves when the least bound has risen by a quarter of a round trip | 0.97 | 0.76 | 711 | 10.5 |
| The last three | 0.97 | 0.83 | 596 | 10.7 |
| The same with an eighth (chosen) | 0.96 | 0.87 | 600 | 13.8 |

**The least bound.** The other machine can go no further than the least of the bounds that it has been sent, so the rest are seldom urgent. One packet releases the
tightest nodes together, and the last of them to finish now wakes the bridge for the answer. The old rule guessed from how busy the cores were. It shortened the gap only
once cores were idle, so it kept them idle. A timer still sends the other bounds, and nothing but speed depends on the wake-up.

**Going first gains next to nothing there**, though we expected most from it. A queue takes the earliest work first. A node that a border has held up is behind, and so is first already.

**Late writes.** A busy site begins a write when the last one ends. If it misses the next batch, as it does once copies make a write slower, it waits for two gaps and falls
behind until cores run idle. The appender now ends its gap for a site that is behind the nodes which have work. In the model, `up` went from 0.80 to 0.90, and from 0.52 to 0.69 with 1 ms added.
A gap of 0.4 for all gave 0.88 and 0.63, with more syncs. Letting sites go first lost 8%.

**The shard's steps.** Under `up` it raised the limit a thousand times a second, which took 13% of a core, against 4% under `run`. It now does so only while the nodes are near the limit.

## Measured

The build of 1ae21eea also has the old rules, and `settings_in_turn.py` changes them every 0.3 s of one run. Each cell is what the speed does when one change is
taken back or added. The packet rule still had a quarter. Four hosts of 8 cores ran `--scale 1.4` on a quiet machine, and the small hosts `--scale 0.15` on a busy one.

| Hosts × cores, added round trip | 4 × 8, 3 ms | 2 × 2, 3 ms | 2 × 2, 6 ms | 4 × 8, none | 2 × 2, none | `up`, 4 × 8 | `up`, 4 × 1 |
|---|---|---|---|---|---|---|---|
| Standard error of one setting | 2% | 2% | 3% | 6% | 4% | 3% | 4% |
| All as it was | -6% | -3% | -10% | 7% | -1% | 11% | -10% |
| The old packet rule | 0% | 0% | -3% | -7% | 17% | | -2% |
| Inner nodes wait for a quarter | 0% | 1% | 3% | -10% | | | |
| Border nodes wait for a quarter | 1% | 1% | -3% | -4% | | | |
| Late writes wait for the gap | -3% | | | -12% | -7% | 6% | -6% |
| A thousand steps a second | | | | | | 3% | -17% |
| An eighth or a tenth for the packets | 0% | 3% | -1% | | -3% | | |
| Border nodes go first | 6% | | -3% | -5% | | | |

So with a round trip the changes together gain about 6%, where the model had 15%. With none, and under `up`, the table shows no gain beyond its noise, and a loss on large hosts is possible.
No single change stands out of the noise either. An earlier run gave 3% for that 17%, and two more gave -6% and -1% for going first, which was left out.
We kept the rules because they send half the packets in the model of 16 machines, which real machines pay more for than hosts on one. A network with ten clients
held 3.9 to 5.2 on two hosts, against 4.6 to 5.1 before, and 1.0 to 1.2 against 1.1 with 2 ms added.

**All three aims were missed.** These are requests per wall second from `python benchmarks/hosts.py`, in turn, on 32 quiet cores. The network was `--scale 1.4` for 3 simulated seconds,
and the code was 7b67c829 with the tracing built in and off. Each run delivered 67,624 a simulated second, with no violation.

| One host | Four | Four, with 3 ms | Four, `--up --speed auto`, and its share of the four's `run` |
|---|---|---|---|
| 45,888 | 35,928 (78%) | 33,671 (73%) | 20,520 (57%) |
| 53,625 | 40,934 (76%) | 35,359 (66%) | 20,528 (50%) |
| 48,356 | 37,344 (77%) | 32,985 (68%) | 21,144 (57%) |

One earlier round gave 102% and 86%. A second of each run was traced, and that slowed the one host most.

| One traced run of four hosts | Waiting for a core, or in a turn | For a packet | On the wire | For a write |
|---|---|---|---|---|
| No round trip | 99% | 1% | 0% | 1% |
| 3 ms | 39% | 18% | 43% | 0% |
| `up` | 45% | 1% | 1% | 53% |

So with no round trip **the limit is the cores, and no longer a wait at a border**. Bridges took 3.7% of them, the other helpers 5%, and 8% were idle. The nodes took 5% more turns than on one host.

Under `up` **the limit is the holders' syncs**. A write on that chain waited 2.5 ms for its batch, 1.2 for its own sync, 4.8 more for the copies, and 1.1 for its site to get a core again.
All twelve streams of batches shared one disk. These are one run each.

| `up`, with tracing | Speed | Median from sending a batch to confirming it, ms |
|---|---|---|
| As it is | 0.33 | 4.7 |
| Real-time priority for appenders and holders | 0.35 | 4.7 |
| Nodes at a lower priority | 0.32 | 3.5 |
| The interpreter switches threads after 0.1 ms | 0.37 | 3.9 |
| Sites do not check their files at each write (not safe; only to find the bound) | 0.35 | 5.0 |
| Folders in memory | 0.42 | 1.1 |

On hosts of one core, priority had cut that time by half or more, and we wrongly expected the same here. A holder syncs its two owners' batches one after the other, into a file that grows during its first laps.
One sync for both, into a file that is filled beforehand as the owner's is, was [the next thing to try](one-sync-for-all-owners.md). Even with no disk, `up` reached only three quarters of `run`.

## The limits that remain

**The round trip.** The speed cannot pass the tightest cycle's simulated delay, divided by the real round trip and about 0.9 ms. Generated networks have hundreds of cycles of 3 to 3.6 ms,
so the slow packets count, and not the mean. With round trips of 3.2 ms on average that often take 5, the model holds 0.59 on 16 machines, with a third of the cores idle.
No rule that we tried there gave more. Real time needs a quicker network.

**A write under `up`.** A busy site gains `disk_ms` for each write, which takes a round trip and a sync. With 3 ms added, the model held 0.31 before these changes, and 2 / 3.9 = 0.5 is the most.

## Weighed on paper

| Option | Why not |
|---|---|
| A site goes on while its copies sync | What follows a write is the next write, and messages that say that it is durable. Holding those back holds its neighbours just as long. Sending them lets a trace show an acceptance that a takeover then undoes, and [the copies](three-copies.md) rely on one unconfirmed write for each site. |
| A node writes to the other machine itself | It saves one wake-up of about 0.1 ms. But each node needs a TLS connection, and a packet for each turn, where one packet now serves all the links to a machine. |
| A bridge in C | The interpreter and our compiled code are 35% of the bridge's samples, and the rest is the kernel, TLS and the C library. A bridge takes about 3% of a host of 8 cores, so that is 1%. |
