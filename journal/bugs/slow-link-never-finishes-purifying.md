# A circuit that purifies twice on a slow link gave no pair

**Found by** the explorer, in case 990055866. 0.2.0 fails it too.

**How it showed.** On an idle route of two links, one with a round trip of 86 ms, a request for fidelity 0.98 expired after 16 simulated minutes. `plan` expected a pair a second.

**Cause.** Not fully known. The relay, with three memories for each link, purified 3,358 times and never swapped. The planner's rehearsal does not play through the rounds of purification,
so we think that it takes the slow link's halves for younger than they are.

**Fix.** None was tried.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`, which is expected to fail.
