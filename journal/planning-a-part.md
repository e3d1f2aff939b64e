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

## The largest of each shape

Later we tried each shape at the limit of 60,000 nodes. These are wall seconds of single runs.

| Network | Before | After |
|---|---|---|
| Grids of 243 by 244, 20,000 by 1, 2 by 29,998 and 3,000 by 18, the first two also with `--physical` | 6 to 23 | |
| `continental --scale 65 --physical` | 41 | |
| `chain --hops 59999`, also with `--km 1` or `--physical` | 91 to over 130, in up to 18 GB | 13 |
| `chain --hops 59999 --km 0.01 --physical` | Over 130 | 46 |
| `chain --hops 4000 --km 0.15 --physical` | Over 600, after the first two changes below | 27 |
| `chain --hops 200 --km 0.15 --physical` | 26 | 19, with the same ceiling |

- Each beginning of a possible route held its whole path. It now holds one node, and the number of the rest.
- The search for a purification tried every way to purify the lower levels, only to find each time that a higher one outlasts the memories. It now first looks whether that is so with no rounds at all.
- Where links are so short that nothing fades, there are tens of thousands of schemes, each as large as the route. The search now counts its work. Past a million segments it starts again with fewer rounds.
  Cutting it short instead would have left only schemes that never purify a link. So a route of hundreds of short links can now miss a scheme with many rounds.
