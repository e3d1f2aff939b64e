# How `plan` answers for a very large network

## The problem

`plan` should answer within a minute for any network that `generate` can make. These are CPU seconds of single runs, on a busy machine.

| Network | Before | After |
|---|---|---|
| `continental --scale 30` | 95, and then "Time limit reached" | 33 |
| `continental --scale 65`, the largest | Stopped by us after 144 | 38 |
| `chain --hops 5000` | 33 | |
| `chain --hops 20000` | Not tried | 14 |

At scale 10, planning the demand took 13 s, making the matrices 4.6, and the first linear programme 10.5. The first two grow in step with
the network, and the programme grows faster. So a quicker solver alone would not do: at scale 65, the planning takes over a minute by itself.

## Options

| Option | Verdict |
|---|---|
| Plan on every core, and solve by a first-order method that can stop at any time | Not built. It needs a second solver, plans would have to pass between processes, and a laptop's four cores would still take minutes with `--physical`. |
| A random sample of the demand, with its weights scaled up | Not built. A few routes would then carry everybody's load, and the ceiling would be too low. Without scaling they would compete with nothing. |
| All the demand of one part of the map, scaled by its share | Chosen. |

Routes have at most some 16 hops, so only requests near the part's edge miss their competitors. We expected that to make the estimate too high.
It did not show, and the smallest part was too low instead, probably because the demand is uneven.

| Kinds of request planned, at scale 10 | Share of the demand | Ceiling |
|---|---|---|
| 2,000 | 7.6% | 648,034 |
| 5,000 | 18% | 667,860 |
| 10,000 | 37% | 667,697 |
| 20,000 | 74% | 673,511 |
| All | 100% | 670,808 |

The limit on the count makes a large network's part the same on any quick machine. The limit on time is for demand that is dear to plan, as with `--physical`.

## Long chains

A chain has one kind of request, so there is no part to take. Its time grew with the square of its length, for three small reasons. The search for a
purification took the largest of all lifetimes for each segment, each link of a circuit took the largest of all widths, and the search for a route
walked back along its whole path at every step. A single plan is still never cut short.
