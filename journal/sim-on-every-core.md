# `sim` on every core

**Problem.** Most studies use `sim`, and it used one core, so `continental` took 95 s. Thirty-two small simulations at once showed that the
machine could do 110,000 to 160,000 requests a wall second.

## The design

Each worker has a district of the map. It runs the same `Simulation` as a lone process, with the other nodes left out. Wherever that class needs to know something
of the whole, such as the next event or whether all is settled, the members *share* their parts. A lone process shares with itself. So faults, the drain, the live audit
and checkpoints are each written once.

A node's events are ordered by time, sender and the sender's count, and never by arrival. So the results cannot depend on the districts. 300 drawn cases with 2 to 4 jobs
gave the same traces, ledgers, fault logs and counts as one job. Only which of a policy's mistakes is called the first can differ, and such a run has failed.

| Question | Chosen | Weighed against it |
|---|---|---|
| How does a district learn how far it may go? | Each datagram ends with its sender's time. The inboxes and the codec are those of `run`. | `Bounds` is made for many nodes on a core, any of which may be killed at any instruction. A district is never killed, and has a core. With the time in the datagram, there is no shared memory, and the end of a step needs no second meeting. |
| Who decides? | All take the same steps. | A coordinator that calls districts needs a message for each thing that a fault does to a node. The explorer's subclasses would have had to be split too. |
| A fault with a `when` comes unforeseen | While one waits, a step ends within the shortest death after the earliest event. So all hear of a death before its restart. | `run` shortens the lookahead of that node's links. It needs a host that can lower everybody's limit at any moment. With deaths under an eighth of a base timeout, the meetings cost more than the cores gain, so the default is one process. |
| How does a checkpoint change its jobs? | A file for each process. The leader loads all, forks, and each worker keeps its nodes. | With a file for each node, each would hold a copy of its process's planner. |
| Links with no delay | They are never cut. Nor are the quickest others, as long as they tie at most a quarter of a district together. | |
| Ctrl-C | The leader holds it back until the step ends, about 0.2 s. | Raised at once, it could land in the middle of a meeting. |

A link with no delay in only one direction needed a change to the lone scheduler too. Its sender could run ahead, and whether a message then waited for the next round of its instant
depended on which node's turn had begun. Such a sender no longer runs ahead.

## What made it slow

These are two runs each of `continental` on 32 quiet cores, in requests a wall second. They were made before the last two rows of the next table.

| Setting | Rate |
|---|---|
| Sleep at once when there is nothing to do | 30,400; 33,300 |
| The same, with each worker pinned to a core | 38,100; 34,800 |
| Look 500 times before sleeping | 44,300; 42,900 |
| The same, pinned | 43,400; 42,900 |
| The same, telling the neighbours twice as often | 43,700; 42,100 |
| The same, with turns of up to three delays | 26,000; 24,800 |
| 16 jobs, sleeping at once | 32,000; 29,300 |
| 64 jobs, sleeping at once | 32,200; 30,000 |

We expected long turns to help on four cores, where a district does not fit the cache. They lost there too: 10,300 and 9,200, for 18,500 and 15,200. Two neighbours that each wait
for the other's whole turn take turns, and do not run side by side.

The workers were idle for half of the time, and mostly in long waits. A border's least delay is 1 ms, which is 0.3 ms of wall time. So **whatever takes one district milliseconds stops all of them.**

| Cause | Change |
|---|---|
| A site put each 128 KB of writes into SQLite at once. | It closes a lot at the same point, so the file is the same, but all lots are saved at the end of a step. |
| The busiest district had 1.47 times the mean CPU time. The weights were those of `run`, where a site is 3.2 relays. | Under `sim` a site is about 7. A fit to the 32 districts left 1.11. The sizes of the traces would leave 1.06, but only a run can give those. |

## Where it stands

With both changes, `continental` gave 81,500 a wall second (52,700 to 85,700 in five runs), and the command took 8.1 s. We wanted 100,000 and 6 s.
The two were not timed apart, and a tenth of that rate came from [quicker requests](fewer-crossings.md). Four cores give 3.1 times the rate of one. The audit is still about 1.6 s of the command.

Memory still grows with a run's length on few links, but not in the simulation, which stayed at 86 MB for 67,000 and for 675,000 requests. The audit checks one ledger at once, and took 0.3 and 2.3 GB.
[Rounds in a scratch folder](long-ledgers-in-rounds.md) have since bounded that.
