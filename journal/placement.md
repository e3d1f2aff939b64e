# Placing nodes on machines of unequal speed

Under `run` the placement is no longer made only once: see [moving nodes](moving-nodes.md). The made-up work and its power [have changed](what-six-machines-lose.md#the-first-shares).

All machines move through simulated time together, so the one with the most work for its speed sets the pace. The machines
here are those of [the bridge's entry](the-bridge.md). Alone, sixteen of them ran `continental` at speeds from 0.13 to 0.34,
though all had the same kind of processor.

## Planned work, not measured work

A node's files stay on its machine, so the placement is made once, before any node has run (452a4c4). The weights come from
the demand: each client takes its quickest route, and a node's work grows as a power of the requests that pass it. We
checked that against the CPU time of 3,680 nodes' processes, with a free factor for each machine.

| Model | Share of the variance explained | A machine's load, against the first model |
|---|---|---|
| The square root of the traffic, and a site counts 2.5 relays | 83% | |
| The square root, with the weights fitted again | 90% | Within 2% |
| The power fitted too: 0.35, and a site counts 3.2 (chosen, 1a29337) | 92% | Within 5% |
| That, and the neighbours' traffic | 93% | Within 5% |

A machine has some 230 nodes, so the errors average out. A trial run to measure the work could gain a few percent at most, and
was not built. What did differ was the CPU time for a unit of planned work, from 0.79 to 1.56 between machines.

## Measuring a machine

Each host runs made-up work for 0.3 s. That ranks the machines well, but understates their differences: a factor of 1.4
in it was 1.7 in running a machine's share of nodes, and about 2 in running all of `continental`. We tried five other kinds of
made-up work, with up to 64 processes for each core and dependent reads in up to 32 MiB each. None had a wider spread than the
first. So the share goes by a power of the measured speed.

| Power | Speeds on 16 machines, fourfold network | On 40, tenfold network |
|---|---|---|
| 0: not measured | | 0.30 |
| 1 | 0.37, 0.32, 0.42, 0.36 | |
| 1.5 (chosen, 1a29337) | 0.39, 0.37, 0.37, 0.37, 0.39, 0.38 | 0.36, 0.37 |
| 2 | 0.34, 0.32, 0.41, 0.37, 0.42 | |
| 2.5 | 0.31, 0.31, 0.35, 0.34, 0.37, 0.35 | |
| 1.5, measured for 2 s | | 0.34, 0.32 |
| 2, measured for 2 s | | 0.38, 0.39 |

Measuring at all gains about a quarter on 40 machines. The power hardly matters between 1 and 2. Measuring for 2 s cut the
error in predicting the next seconds' made-up work from 10% to 6%, so we expected it to gain a tenth. It gained nothing clear, and
would slow every start.

## Which links to cut

A link's weight falls with the fourth power of its round trip ([why](many-machines.md)). Since the tightest cycles use
the quick direction of lopsided links, we tried weights by the product of the two delays, and by the lesser one. On 40 machines
the tightest cycle stayed at 3.4 to 3.8 ms, against 3.4 to 4.5 ms. A sixth power raised it on 16 machines but not on 4 or 40.
None of these was run. [A limit](widest-cycles.md) did better later.

## A start that never began

Hosts work out the placement for themselves, from each other's measurements. When one run followed another at once, two
hosts found the last run's host still on a machine's port. They took its other key for a final answer, placed the nodes without
that machine's speed, and were turned away. They now keep asking (69b9352).
