# A circuit that purifies twice on a slow link gave no pair

**Found by** the explorer, in case 990055866. 0.2.0 fails it too.

**How it showed.** On an idle route of two links, one with a round trip of 86 ms, a request for fidelity 0.98 expired after 16 simulated minutes. `plan` expected a pair a second.

**Cause.** A relay discards a segment that reaches an end once a lease from there would come too late, here 309 ms after the load. The second round needed such a segment at 332 ms, only to spend it.
The rehearsal applied that limit at the ends alone, where it was 339 ms. Our first guess, that the rehearsal did not play the rounds through, was wrong.

**Fix.** The rehearsal applies each relay's own limit. The request now gets one round on each link and one on the route, and is delivered.

**Not chosen.** A relay could keep a segment that may yet be spent. It cannot know that beforehand, so it would also keep useless ones.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`, and the test of a second round in `tests/planning/test_accepted_requests.py`.
