# With clocks far apart, an accepted request got no pair

**Found by** the explorer, in case 990031721.

**How it showed.** On an idle route of four links with no delay, and a clock error of 19.2 ms, a request for fidelity 0.95 was accepted and expired after 91 simulated minutes.
`plan` expected 6.8 pairs a second. Eight seeds gave from 0 to 9 pairs in 40 s, and from 138 to 258 for a fidelity of 0.9. 0.2.0 refused the request, since its search gave up sooner.

**Cause.** Each link tries by its own nodes' clocks, so halves wait at a relay for as long as the clocks differ, and decay. The planner's rehearsal counts a difference only up to the link's delay.

**Tried in vain.** We let the rest of each difference shift the links' ticks in the rehearsal. The request was still accepted, and all 24 runs gave the same counts.
Most draws of the clocks do give some pairs, and no node knows which draw it has, so a final refusal would be wrong too.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`, which is expected to fail.
A scenario written by hand, with its nodes numbered otherwise, got from one to eight pairs on each of eight seeds.
