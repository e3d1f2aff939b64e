# At swap success 0.5, a quarter of `continental`'s clients got nothing

**Found by.** The project's own measurements. It is only partly mended.

**How it showed.** 1,301 of 5,000 clients got nothing in 10 s, or 675 with `commit = "leased"`.

**Causes.** We logged every circuit.

- A circuit that books nothing shows a crowd only when it ends. On long routes the first two ran for up to 6.4 s, and gave no pair.
- A booked circuit gets a turn every few seconds, but was sized for the 16 requests that admission had let in, of up to 75.
- The pause after a circuit's pairs also held back the clients that it had left out.

**Fix.** A circuit that may be one of a crowd is kept to ten base timeouts or lifetimes. A booking has time for those who wait for admission. No pause holds back a request that was left out.

| | Starved | Requests a second |
|---|---|---|
| Default | 986, from 1,301 | 3,616, from 3,378 |
| `leased` | 490, from 675 | 4,868, from about 4,600 |

These are of seed 1. Differences of 70 starved are noise.

**What bounds it.** A linear programme packed the planner's timetables and circuits like a fluid, each at its steady rate. It is a bound for those plans, and no law of physics.

| Pairs that each client is given in 10 s | 1 | 1.5 | 2 | 3 |
|---|---|---|---|---|
| Clients that cannot be served | 25 | 119 | 249 | 506 |

So no sharing of these plans serves all, and under 50 would need nearly perfect packing. But a long circuit gives about half of its steady rate, since it must fill and empty, and
it books 11 or 12 of a relay's 16 memories, so that no second one fits. That is like the last column.

A quarter of the starved are on routes where a timetable can be confirmed in time but a circuit cannot. With 11 hops, such a pair takes about 11 s of one whole node. `commit = "leased"` serves nearly all of them.

**What failed.** These gave 935 to 1,207 starved, and none was clearly better at the same rate: pauses 4 to 40 times as long, admitting every request, booking after a wait of
a second, longer or shorter turns, narrower or wider bookings, and heeding prices less. More room beside chains served 200 more by circuit and 100 fewer by chain.

A later attempt gave up rate on purpose, in case the clients that had been served kept the others out. They do not. With 3,780 requests a second, 1,045 starved.
Pauses a hundred times as long gave 2,632 and 1,060. Five seconds more for each pair of a crowded circuit gave 2,138 and 1,041.

A third attempt built the middle of a route first, and joined the sites' links last. Under doubling, a site's link makes 8 to 16 pairs for each one that is delivered over a long route, and in such a tree only 4.
Most of the shadow prices lie on the sites and their first relays, so we hoped that this would make room there. We added trees of three parts: one or two links at each end, and a doubled middle. The planner times each link's first load so that the parts meet, so the ends load last.

| Trees on routes of 5 hops or more | Clients of 8 hops or more that got such a tree | Starved | Requests a second |
|---|---|---|---|
| As before | 1 of 2,173 | 1,045 | 3,780 |
| The new ones are candidates too | 1 of 2,173 | 1,007 | 3,778 |
| And the memories of the two outer links count 31 times | 5 of 2,174 | 985 | 3,834 |
| Only the new ones, with one link at each end | All 2,150 | 2,062 | 2,966 |

The first three are the same within noise, and the last is far worse. We think that is because the two last swaps throw the whole middle away three times in four, and the middle is the dearest part. It would pay only where relays have room to spare, and a long circuit already books 11 or 12 of their 16 memories.
We kept none of this. We did not make the end links wait for word that the middle is there, since it is the memories that a circuit books which keep others out, and not those that it loads.

**Test.** `test_poor_swaps_starve_no_client_of_a_long_route` in `tests/planning/test_sharing_circuits.py`, and the last two in `tests/faults/test_starving_clients.py`.
