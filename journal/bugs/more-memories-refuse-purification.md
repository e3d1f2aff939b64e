# More memories, or a later fade, made a purified route a refusal

**Found by** an outside check of the planner.

**How it showed.** Twelve links that delivered with 64 memories a node were refused with 96. Four links that delivered with a fade of 50 ms were refused with 200.

**Cause.** A rehearsal that gave up counted as a proof. With many memories the first loads used up its events. With lasting ones nothing discarded old segments, so most
pairs were poor.

**Fix.** A wide circuit is rehearsed as one of several narrow ones, and a request takes only as many of those as its pairs need. Before a refusal, each route's unbeaten
schemes are rehearsed with fixed multiples of their fewest memories and with a fixed series of cut-offs. Neither series depends on what the nodes have.

**Cost.** With `min_fidelity = 0.95`, planning `continental`'s 1,741 refusals takes 26 CPU seconds where it took 4.8. The slowest refusal in 700 drawn networks took 8.5.

**Test.** `tests/planning/test_final_refusals.py`.

**What went wrong on the way.** We first rehearsed every scheme at every size and cut-off, and one refusal took 104 s. A cut-off can only pick out the best pairs, so it
is now tried only if some pair was good enough. Rehearsals are drawn, so a request within about a twentieth of the infidelity that a refusal names can still go either
way.
