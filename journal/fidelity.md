# Pairs that are not entangled

## The problem

At 2da377c the planner looked at fidelity only if a request named one, and no built-in client could. Two small inputs
showed what that did. With an idle route of 0.96 beside a shorter one of 0.41, `sim` took the shorter. On `line8` with
link success 0.02 and a coherence time of 100 ms, it delivered 411 pairs of fidelity 0.36. A Werner pair is entangled
only above 0.5, so neither figure could be published.

A later fade also made the pairs worse, because the planner spent it on more rounds. On `line8` with link success 0.02
and 300 ms of coherence, pairs delivered in ten seconds, and their mean fidelity:

| `fade_ms` | 20 | 50 | 500 | 5,000 |
|---|---|---|---|---|
| 2da377c | 75 at 0.76 | 165 at 0.61 | 243 at 0.45 | 243 at 0.45 |
| b1d5b74 | 70 at 0.77 | 124 at 0.72 | 124 at 0.72 | 124 at 0.72 |

## Who decides that a pair is good enough

An end first learns a pair's storage time from the commit, after its own lease has left. By then it may not withhold
the pair, or the pair would open at one end only.

| Option | Verdict |
|---|---|
| An end checks the fidelity when it opens. | The two ends open at different times, so they could disagree. |
| The gate checks, since both leases carry their storage. | Exact, and it would let lucky chains through. But where the commit is on a link, both of its nodes have already passed a lease on and may not abort. Not built. |
| The plan checks its unluckiest chain, and nothing else does. | This is what `min_fidelity` did at 2da377c. It holds only while every node is on time. |
| The plan checks, and shares out what is left as limits that each node can check alone. | Chosen (b1d5b74). |

We first thought that capping the lease would be enough, since a late swap makes a late commit. It does not: a relay in
the middle can swap half a crossing late before the lease even reaches it. Both limits are needed. In the test with slow
links, 5 of 8 cases fail without the limit on relays and measuring ends, and 4 of 8 without the cap on the lease.

The old bound took both of a relay's halves to wait from the first round to the last. A relay that swaps as soon as it
can keeps only one waiting, so the bound now leaves out the shorter of the two waits. On `line8` a further round on
every link then costs 9 waits and not 16.

The price of a guarantee for each pair is still high where it binds. That `line8` case now delivers 39 pairs, whose mean
fidelity of 0.62 is far above the 0.5 that the unluckiest chain could have. A check at the gate would get some of that back.

## What a pair is worth

| Option | Verdict |
|---|---|
| The concurrence, 2F - 1 | Zero at 0.5, so it cannot rank the routes of a request that asks for less. It does not multiply along a route, so a shortest-path search cannot use it. |
| The key rate or the hashing bound | Zero below 0.81 or more, which would make many of `continental`'s longest routes worthless. |
| The Werner value w | Multiplies, but rates 0.6 at half of 0.96, where the concurrence says a fifth. |
| w squared | Multiplies, and is near the concurrence: 0.22 against 0.20 at 0.6, and 0.90 against 0.92 at 0.96. Chosen. |

These were compared on paper only. Below w = 0.1 all pairs count alike, or a request with `min_fidelity = 0` on a very
short memory would get a single try on each link for the sake of a purity that it does not have.

## Keeping `continental`

All runs are `sim continental` in full, with the rest of the code as it was at b1d5b74. Figures are for seeds 1, 2 and 3,
as far as they were run. The share of confirmed pairs was 59.4% to 59.6% in all of them, and no client starved.

| Variant | Delivered per simulated second | p99 wait, ms |
|---|---|---|
| 2da377c | 21,250, 21,260, 21,294 | 1,278, 1,278, 1,286 |
| Utility in routes, tries and the choice of a route for each booking (b1d5b74) | 21,172, 21,206 | 1,297, 1,296 |
| The same, with memory time priced at 20 and not 30 against crowding | 21,287, 21,240 | 1,290, 1,320 |
| That, with no noise in the route search | 21,246 | 1,296 |
| That, with noise, and routes kept up to 1.8 times the best | 21,256 | 1,296 |
| Memory time priced relative to the first route's utility (19f0b61) | 21,271, 21,201, 21,277 | 1,302, 1,308, 1,302 |
| And good links keep their cheapest tries (d682bef) | 21,310, 21,258, 21,267 | 1,284, 1,296, 1,302 |

We suspected the route search, and it was harmless. Dividing by utility had made memory time dearer against crowding, so
sites kept to a crowded first route. And weighing storage moved the 3% of links that had three rounds on one memory to one round
on two, of which a full relay loads only one. The p99 wait is still about 1% above 2da377c's, which is as much as
the seeds differ among themselves. Planning all of its rows takes 6.31 billion instructions, against 6.35 at 2da377c.

Poor links do pay. In `benchmarks/swap_orders.py`, the mesh with link success 0.2 went from 879 ± 68 to 830 ± 72 requests a
second, and its p99 wait from 2,252 to 2,542 ms. On that benchmark's line, the same link success gained about 0.015 of fidelity.

## A better memory

The property that can hold is about utility for its cost, not about fidelity alone: from a fade of 20 ms to 50 above, the
planner gives up 0.05 of fidelity for three quarters more pairs. It is tested on a grid of 49 memories for each of 16 cases.
On 1,168 comparisons over random lines, with every order and a fixed grade, six got worse by more than 10%. Two had a
minimum that bound, and went away once the search could trade one link's round for another's (d682bef). The other four
have the `parallel` order and `min_fidelity = 0`, and lose 14% to 63%.

`commit = "auto"` has a step of its own. As soon as a confirm just fitted, it took the time that the links needed for their
rounds. A leased plan now wins if the confirmed one loses half its utility to failed links and storage, and costs over 1.6
times as much. A smaller step remains: on `line8` with 100 ms of coherence, the utility for its cost falls by a third where the
pairs become confirmed. Removing it would mean never confirming.

## Old folders

A folder of 2da377c has no `min_fidelity`. Read as 0, it would no longer match the fingerprint of its own scenario files,
and a resumed cluster would go on delivering pairs that are not entangled. So it is read as 0.5, and requests that its ledgers
already hold keep the 0 that they were stored with. That opened a trap: a built-in client sends its open request again after
a crash, and the site refused it before looking in the ledger, where it was accepted. A request from an earlier life now
goes to the ledger first. We killed a 2da377c cluster of fidelity 0.43 in mid-flight and resumed it, with and without naming
its scenario: the old requests ended, 64 new ones were refused as `low_fidelity`, and the audit held.

## Who gets the spare storage time

| Who | Gets | And past that |
|---|---|---|
| Each end of a `keep` pair | Up to a quarter, as a longer lease | The lease expires. |
| Each relay, and each end of a `measure` pair | An equal share of the rest | It aborts the chain and does not swap or measure. |

So no pause or slow link can take a pair below its minimum, and no end has to withhold a pair after it has sent its
lease. A pair that is planned close to its minimum has a window little longer than `hold_ms`.
