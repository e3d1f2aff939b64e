# `buy` understated the wait before

**Found by** an outside check of the researcher's tools. It said 3.7 s for 12.9 s.

**Cause.** The figure was a shortened trial's.

**Fix.** It comes from the whole scenario, which costs one more run.

**Test.** `test_the_wait_before_is_that_of_the_scenario_as_it_is_written`.
