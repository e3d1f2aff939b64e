# `plan` expected 1.4 pairs a second, and a run gave 12

**Found by** `benchmarks/plan_accuracy.py`, on route 10084.

**How it showed.** The ends had two memories and the relays 16. The estimate's fidelity was also 0.12 too low.

**Cause.** We had blamed the rehearsal, which was right. Segments piled up in the middle, and relays swap their oldest first, so nearly every pair was made of segments
close to the cut-off and fell below `min_fidelity`. The run did better only because each new circuit starts empty. The planner had rehearsed a smaller circuit, which did
not choke.

**Fix.** Where the fidelity sets the cut-off, the largest circuit is rehearsed too. If it gives under half of what is expected, the planner tries three shorter cut-offs.
The route now gives 35 pairs a second, and its rehearsal 33.

**Cost.** One to six more short rehearsals for such a route.

**Test.** `tests/planning/test_accepted_requests.py`.
