# `down` stood still for an unused pair with a long hold

**Found by** an outside check of the clients.

**How it showed.** A program asked for a pair with `hold_ms=20000`, left it unused, and ended. `down` gave up after 120 s, and the run had not drained.

**Cause.** Time stands still at the end of a lease until the program has had its share of wall time. That share was fixed when the pair opened, and a drain waited it out.

**Fix.** After `down`, the share is at most 10 wall seconds.

**Cost.** A program that uses a pair later than that after `down` gets `lease_over`.

**Test.** `test_a_drain_does_not_wait_out_the_long_hold_of_a_pair_that_was_left_unused` in `tests/client/test_staying_with_a_run.py`.
