# A few heavy clients left a relay idle

**Found by** a developer, while measuring what the limit on a relay's usual priority was for. Beside 24 clients of priority 1,000, a relay gave 727 pairs where it gave 2,622 with equal priorities.

**Cause.** When a relay first saw two priorities, it took the earlier one as the usual one. If that was the heavy one, all light lanes held back. Their few bookings then
brought the figure down only over seconds.

**Fix.** It starts from the lower of the two, and rises if heavy chains really are usual. The same relay now gives 2,560 pairs.

**Cost.** None that we measured.

**Test.** `test_a_few_heavy_clients_leave_the_rest_of_a_relay_to_the_others` in `tests/faults/test_far_priorities.py`.
