# A slow disk at another site lowered `plan`'s ceiling

**Found by** an outside check of the figures. `plan` gave a ceiling of 57 requests a second, and `sim` delivered 73.

**Cause.** The least time for a request counted two writes to the slowest disk of the whole network, here 15 ms at a site that took no part.

**Wrong guess.** That the ceiling used the usual time for a chain where it needed the least.

**Fix.** It counts one write at each of the request's own two sites.

**Cost.** None. Two other estimates use the slowest disk, but they only choose between plans, and promise nothing.

**Test.** `test_a_slow_disk_elsewhere_does_not_lower_the_ceiling` in `tests/planning/test_plan_command.py`.
