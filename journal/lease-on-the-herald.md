# The lease rides the herald

## The problem

An end loaded its tries, waited for the relay's herald to learn which one had worked, and only then sent its lease. So a half
had to last for one link's delay and then a crossing of the route. On `uniform20`, where a link takes up to 20 ms and a memory
lasts 49, the planner refused 4,054 of 5,000 clients as `too_far`.

No protocol can refuse fewer than 3,298 of them. An end may use a pair only after news of the other end's load has reached it, and
for those clients the quickest message takes longer than a memory lasts. `benchmarks/reach.py` computes that with SciPy's Dijkstra,
apart from the planner. So 756 clients were refused for our own design's sake.

## The idea

The wait teaches the end which try is its half, but the relay learns the same from the end's own herald. So the end leases all the
tries of a round as it loads them, and sets one bit in that herald. The relay picks the try, and passes on a lease that names it.
The end keeps every try until it is shown not to be the one.

## The model came first

The change weakens what an end knows when it gives its promise, so it went into Spin before the code (12a4ccb). The model had left
heralds out. With `-DRIDE` it has them on the two outer links, with three tries in two rounds on one. To pay for those states, all
swaps have one outcome and the inner link's two sides always agree. Complete searches take 4.0 to 4.7 million states.

Six plausible ways to write it are wrong. Each is a switch in the model, and the tests demand its counterexample.

| Shortcut | What it breaks |
|---|---|
| Ride before the request is on the disk | A pair is used for a request that was never accepted. |
| Abort when the relay's herald does not come, as before | The relay may have had ours, and the other end uses a pair whose half is gone. |
| Free all tries but one while waiting | The same. |
| Let the relay apply a round's lease to a later round | The end was free again when that round failed, and may since have heard of a cancel. |
| A confirm that names no try | An end that missed the herald opens the wrong memory. |
| An end that needs the herald to open | A lost herald leaves the pair open at the other end only, although a query was answered. |

The last two are why a commit and a confirm now name the try at each end, and stand in for a lost herald.

[Late rounds](../docs/scheduling.md#late-rounds) came later (21da17c), and we read the model against them. It needed no change. It has
no timetable, so a side may load its next round at any time or give up, whatever the other side does. A late round is one such
behaviour. Its halves fade after the first round's, from which the lease's expiry is counted, and its tries have numbers of their own.

## The options

| Option | `uniform20` clients refused | |
|---|---|---|
| Lease after the herald (dd8c38c) | 4,054 | Built. |
| Lease with the herald (de9cb06) | 3,620 | Built, and kept. |
| The same, were relays never in the way | 3,598 | On paper: the best single route, with the hold and the clock error. |
| Each direction's news by its own quickest path | 3,361 | On paper. |
| That, with no hold and perfect clocks | 3,298 | The physical bound. |

We serve 1,380 of the 1,702 clients that any protocol could serve, or 81%, up from 56%. Of the 322 left, 237 are lost because both leases
follow the chain, and no one route is quick in both directions. To win them, every relay would have to send its result to both ends
by separate paths that no herald has just tested. That multiplies the messages, and [we had rejected](carrying-results.md) even the
commit's leaving the chain, so it was not built.

Two cases keep the old way. A `measure` end leases a bit, and has none until it knows which half to measure. An end whose request
reaches its disk only after the load leases once it has, in a message of its own.

## What it gave

From 4 s of `sim` with seed 1, one run each, of which the last 2 s count for the rate.

| | Before (dd8c38c) | After (de9cb06) |
|---|---|---|
| `uniform20`: requests per simulated second | 6,010 | 7,930 |
| `uniform20`: delivered pairs that are `confirmed` | 3% | 16% |
| `continental`: `keep` clients that can be `confirmed`, of 4,406 | 2,380 | 2,656 |
| `continental`: delivered `keep` pairs that are `confirmed` | 65% | 71% |
| `continental`: requests per simulated second | 21,260 | 21,386 |
| `continental`: message-hops per request | 84.5 | 83.3 |

The paper estimates were that 28% of `uniform20`'s clients would fit and 61% of `continental`'s be `confirmed`. They came out as 27.6%
and 60.3%. The rate of `continental` hardly moved, and the two saved messages were partly spent on more confirms.

## Run folders of format 3

The auditor held that no node acts on a half before its herald can have come, and that an end leases an identity once. A riding lease
breaks both on purpose. A trace now has a LEASE record for each try that a lease covers, at the time of that try's LOAD. The auditor
knows a riding lease by that equal time, takes the try that opened or else the first that made a link pair as the half, and holds
only that one to the lease.

No record's layout changed, but an older swapchain would report false violations in such a trace. So folders have format 3, which it
refuses. An older folder that is resumed gets format 3, and `tests/released/` gained folders of format 2 first (dd8c38c).
