# Swap order

## The problem

Nested or sequential? The order decides how long halves wait, and so whether a route fits the memories at all and how
many pairs a relay can serve.

## What is known

We opened the abstracts of these four.

| Source | Finds |
|---|---|
| Iñesta, Vardoyan, Scavuzzo and Wehner, arXiv 2207.06533 | A policy with global knowledge beats a local one, by more with more nodes and less reliable swaps. |
| Haldar and others, arXiv 2401.13168 | Once messages cost time, policies that know only their own stretch beat nested doubling. |
| Pouryousef, Shapourian and Towsley, arXiv 2405.02406 | Making links one after another does about as well as making them at once, and is simpler. |
| Hughes, Munizzi and Narang, arXiv 2507.22992 | Making them at once is consistently better. |

None of the abstracts mentions what binds us: a hard fade, memories shared among hundreds of requests, and ends that must
agree. And one of our own rules removes what nesting is for. It lets a failed swap lose only its own stretch, which is then
made again. Our chains are never resumed, since that is what keeps identities unique across crashes. So here nesting
waits for news that it cannot act on. Our results say nothing against it where stretches can be rebuilt.

## The bound

Our first notes said that with h hops of delay d, some end holds its half for (h - 1) d. That counts only swap results. An end
must wait for its own herald before it can lease, and the lease must then cross the whole route. So the true bound is
**a herald and a crossing**, (h + 1) d, for each end in its own direction.

That matters more than it looks. With delays uniform on 1 to 20 ms, one crossing fits 50 ms on 76% of 4-hop paths, and we
had taken that for the share that could carry `keep` pairs. Both directions must fit, each with its herald, and the
[share](../docs/orders.md#reach) is about 16%.

## From "inner links first" to aligned heralds

The first design loaded inner links first and end links last, to spare the ends. But then inner halves wait at the relays.
What is wanted is that no half waits at all: both heralds reach each relay at the same instant. That fixes each link's load from
the last one's. It turns out that both leases then cross without a stop and arrive together, so the same timetable meets the
bound at both ends.

| `continental`'s `keep` clients, single tries, `leased`, on paper | Relays' memory time a chain, ms | Ends', ms |
|---|---|---|
| Inner links first, end links last | 58.0 | 57.6 |
| All at once | 54.0 | 59.1 |
| Aligned heralds (`auto`) | 40.1 | 51.3 |

## Building the rivals well

A comparison is worth only as much as its losers. The first `nested` loaded every link at once and halved by hops. The first
`sequential` always ran left to right (both in 674ce83).

| On `continental` | Memory time per pair, `auto` = 1 | `keep` clients refused | Confirmed |
|---|---|---|---|
| `nested`, first | 1.46 | 36 | 2,145 |
| `nested`, loading just in time and halving by delay or by hops | 1.19 | 0 | 2,242 |
| `parallel` | 1.11 | 0 | 2,347 |
| `sequential`, first | not comparable | 1,877 | 1,261 |
| `sequential`, from the better end | not comparable | 1,877 | 1,358 |
| `auto` | 1 | 0 | 2,385 |

Those are geometric means of the planner's own cost, at 065ec97 (the last `sequential` row a little later). `sequential` holds its first half for a round trip from either
end, so it refuses 43% of the `keep` clients, and its mean covers only the short routes. It refused 12 more until the planner's last resorts
included the quickest round trip as well as the quickest crossing.

We had expected skew to hurt every order. It hurts `parallel` and helps `sequential`, which in the slow direction comes close to
being `auto`. The runs are in [the study](../docs/orders.md).

## The first study's method

This was the study of timetables alone, up to 686537b. Its verdict on nesting was misleading, as [circuits](circuit-plans.md) showed. Its finding that `auto` loses up to a
sixth on one crowded, even line has shrunk: on six seeds `auto` now gives 2 to 6% less than `parallel` at 5 hops, and the same within 2% at 8.

| Term | Means |
|---|---|
| Variant | An order, with the calendar and `leased` pairs, unless its name says `greedy` or `confirmed`. Those `confirmed` pairs are strict. |
| Line | Two sites with 128 `keep` clients each, and default hardware. It has 5 hops, link success 0.9 and no skew, except for the one that is varied. Each link's round trip is uniform on 4 to 8 ms. |
| Skew | How many times slower every link is eastward than westward, at the same round trip. |
| Memory time | All the time for which any node held a half, failed chains included, over the pairs delivered. |
| Fidelity | The auditor's mean. |
| Share of paths | The planner's verdict on 400 random lines for each seed and length. |
| Reach | The longest line on which a chain fits and has a chance of at least 0.1. |
| `mesh` | `swapchain generate continental --scale 0.1`: 80 relays, 12 sites and 500 clients. With poor links, link success is 0.2. |

A point is left out if its line does not fit for every seed.

A seed also draws the delays, and all variants share them, so a difference can be real even where bars overlap. The study's `confirmed` pairs are strict.

| Choice | Wins | Loses |
|---|---|---|
| `auto` order | On lopsided links and shared relays. No order reaches further. | Up to a sixth of the rate on one crowded line of even links, where more of its chains find a relay full. A little fidelity on poor links. |
| `parallel` | On one line of even links. Ties with `auto` on poor ones. | Rate, memory time and fidelity as skew grows. |
| `nested` | Nowhere clearly. It reaches nearly as far as `auto`. | Half the rate on long lines, and the most fidelity. |
| `sequential` | Beats `parallel` under skew. The best fidelity on very poor links. | Half the reach, and nearly half the rate on very poor links. |
| `leased` pairs | Twice the reach on even links, and more rate where the ends' memories are the limit. | A pair can be used before the other end has the result. |
| `confirmed` pairs | Cost no rate where relays are the limit, as in `crowd300`. | Need a round trip within the fade time. |
| `calendar` | In rate on every network here, and above all in the longest waits. | A little fidelity on very poor links. |
| `greedy` | That fidelity. It comes near in rate on one long line. | Half the rate or more on a busy mesh, and its waits are uneven. |
