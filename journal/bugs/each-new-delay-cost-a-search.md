# Each new delay cost a search for every scheme

**Found by.** One outside client that repeats 48 requests on 18 nodes with jitter, while five links are slowed and healed. A third of the requests need purification, near the limit of their memories.

**How it showed.** A round took 0.5 CPU s, and 18.8 once the links were 0.05 ms slower. Simulated time stood still meanwhile, and `swapchain fault` gave up waiting.

**Cause.** Each set of delays got a new planner that remembered nothing. Under jitter, one fault gives a dozen sets, since each direction's estimate moves several times.

**Fix.** A planner for slower links takes the scheme that the map's planner found, and rehearses it once on the new delays. It searches only if the scheme fails, or has lost a third of its rate.
All planners share their rehearsals, by the delays on the route.

| CPU seconds, built with -O1 on a busy machine | Before, one run | After, several runs, also with the guesses below |
|---|---|---|
| The planner alone: 16 schemes, three sets of delays of 0.05 ms | 11.6 | 2.1 to 3.4 |
| The same with 1 ms, and with 4 ms | 11.3 and 14.2 | 4.4 to 5.4, and 7.7 to 8.4 |
| The cluster's first round with 0.05 ms, and the one after the heal | 13.2 and 10.5 | 4.7 to 7.9, and 1.9 to 3.7 |
| The cluster's nine rounds of three faults | 84 | 42 to 48 |

At 0.05 ms, 14 of the 16 schemes were kept. Their rates were 0.4 to 8 times those that a new search gave, since the search is itself erratic so near the limit.

**Wrong guesses.** The other two gave no pair at all. Neither rehearsing on after a late first pair nor a hasty sequencer saved them, so both were dropped.

**The second fix.** Where the map's scheme failed, each new estimate still cost a search. The planner could not start from its last answer, since `sim`'s sites share a planner and a cluster's do not.
But a site can, so each route set now keeps its last three schemes, and the delays on which it last found none. A site also ignores a change of under an eighth of the jitter.

| The same nine rounds, one run each | Searches | CPU seconds |
|---|---|---|
| Before | 160 | 38 |
| Each route set keeps its schemes | 50, in a replay of the calls | 38 |
| And small changes are ignored, and a set with no route does not search twice | | 25 |
| Release 0.3.0, which plans nothing again, and delivers 3 of the 96 requests at 4 ms where this delivers 66 | 0 | 12 |

We had taken the searches for the whole cost. But 253 retimings took 13 s, more than the 50 searches, so the number of changes mattered as much.

**What is left.** Each real change on a route costs a rehearsal of about 50 ms for each kind of request, and a site hears of five slowed links one direction at a time.
