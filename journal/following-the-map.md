# Only the lost nodes restart: a running shard follows the map

This is the shard's side of [up on the council](up-on-the-council.md).

**Problem.** A takeover restarted every host. A bridge's routes, the tunnel, the addresses and the audit's parties were fixed when a host started, and all were named by machine.
So one loss was a crash of every node, and the sites of sound machines were silent nearly as long as those that had moved.

## The design

| Question | Chosen | Weighed against it |
|---|---|---|
| When does a bridge go on without a neighbour? | When the map no longer has that shard as live. The bridge has no timer for it. | Its own second of silence needed grants between every two machines, so that the other had stopped serving by then. |
| What is its shared state kept by? | By link. A takeover changes which shard a link leads to, and never the links. | A row for each shard has no fixed size, and a split shard would have to divide its row. |
| When does it wait for an heir? | Once they are connected. It then lowers the entering bounds and says how far it has gone, and the heir skips there. | Waiting from the decision on would add the heir's whole start to everybody's silence. |
| When is a silent connection dialled again? | When TCP has had no acknowledgement for 3 s. | A timer of ours also breaks the connection to a machine that is only slow, and under `run` that costs a recovery. |
| Where is the tunnel? | In a process for each machine, which reads the map and hangs up on the clients of a shard that is over. | Threads in the host are less code, but clients' bytes would compete with the council for the interpreter. |
| How does an heir's trace name its earlier part? | In its first seal, which goes with the trace if that is deleted or copied. | The `.from` file beside it had to be deleted in three places, or it closed a gap that was real. |
| Is a returned trace whole? | If its folder has the last epoch in which the map says that the shard served, and no power cut or copying came between. | Times alone cannot tell a folder that was closed in order from a backup of an earlier use. |

A round of the live audit is now ended when the shards change. The restart of every host used to do that, and without it a round would wait for ever on a paused machine.

## The census

Every shard sent its state to every other, ten times a second, by UDP. Nearly every use of it took only the least or the most of what the others said: the latest time, the hindmost stand, whether any is closing.
So each shard now tells the leader's host alone, which answers with those extremes. That answer is as long among 1,000 shards as among three, except that it lists the silent ones, and gives the first shard each one's load.
A machine now needs one TCP port and no UDP.

- A shard that a new leader has not heard yet counts as the worst case, so an incomplete census ends no drain and calls no lease over.
- A lease is called over once all linked shards have passed its end, and not just the other end's. That can only make the refusal later.
- Machines with no quorum use the first of them, so that `down` still gives one audit.

We weighed two other ways on paper. Through the map, each step of a drain would cost a synced decision. And a leader that passes on all the states would send a number of bytes that grows with the square of the cluster.

## What a loss costs

Five hosts shared four cores of a very busy machine, and were compiled at -O1. Each figure is the longest silence of any site in one run, in wall seconds.
The rows with 30 clients had one at every site, and killed a host. The others are from `benchmarks/silence.py`, which freezes one. No run lost a verdict.

| Network | Bystanders | Moved sites |
|---|---|---|
| `continental --scale 0.25`, 30 clients, at df732b1 | 9.6 | 13.2 |
| The same, as first built | 3.3, 2.1, 2.1 | 10.1, 11.8, 9.7 |
| The same, at c1ac46f7 | 2.3, 2.2 | 14.8, 9.8 |
| That network with 14 clients | 2.7 | 13.8 |
| `demo` | 2.0, 1.6, 2.2 | 5.9, 5.4, 5.9 |

**We wanted 2 and 6, and on these cores the larger network misses both.** Its sites were silent for up to 0.7 s with no fault at all. We did not note whether the lost host led.
This is one run of 9.7 s:

| After, s | |
|---|---|
| 1.3 | The bystanders' time goes on. |
| 3.9 | The heir begins, after `--take-over-after`. |
| 4.6 | It has the ledgers. |
| 6.3 | Its nodes have started, and its bridge is connected. |
| 9.5 | Its sites answer, 190 simulated ms later. They wait for their ledgers to be reconciled, and the cores held a speed of only 0.06. |

So 4 s are the default wait, and the rest is mostly work for the cores. [A later entry](where-a-loss-spends-its-time.md) has quiet figures, and what was cut.

## Two shards on one machine

Each shard hands out all of its machine's cores. We expected two to fight, and ran 138 nodes on four cores as two shards of 3 to 1, in turn. The figures are requests per wall second.

| One shard | Two that share the cores | Two with 3 cores and 1 |
|---|---|---|
| 5,771; 3,368; 5,233 | 3,734; 3,850; 2,557 | 2,857; 1,337; 2,903 |

The noise is large, but dividing gained nothing. A shard that waits at its border cannot lend cores that are its alone. So they stay shared, and the second shard costs about 30% until shards can be merged.

## What went wrong

- **Sound machines were sent away.** A neighbour was reported as unreachable after 2 s, which on overloaded cores is less than a new bridge needs for its handshakes. It is now 6 s. That delays only the answer to a broken wire.
- **A machine that paused during the last audit lost its part in it**, since its shard was ended after 1.5 s like any other. Once the nodes have stopped, silence now sends nobody away, and a host that comes back hands in its files without starting a node.
- **An heir that repeated a wipe was called a violation.** It must repeat one that the lost machine had logged and not got onto the copies. The audit now allows a repeat only at an heir's start, and only if the site has been dead since the first.
- **One deleted ledger file gave all its machine's traces a gap**, since fetching it marked the folder as old.
- About 0.07% of the messages were late after two takeovers. We guessed that the heir acted before it knew its neighbours' time, and made it wait (95ac2f62). That left 0.06%, so we took it out.
  What a node sends as it starts is probably the cause, since the skip comes after that.
