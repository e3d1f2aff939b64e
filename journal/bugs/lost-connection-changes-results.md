# One TCP reset changed a run's results

**Found by** an outside check of runs' results. A killed bridge did the same.

**Cause.** The bridges dropped what was on its way and connected again. The host logged a `cut`, and the next checkpoint took the
damage in.

**Fix.** After a break, a host that can go back stops time, saves no checkpoint and does not agree to an end. If the other host is
still heard two wall seconds later, it tells its keeper, and the run goes back. A host that is not heard is left to the keepers,
as before.

**Cost.** A reset costs the work since the last checkpoint. Five with no checkpoint in between stop the run. Sending again would
cost less, but cannot cover a bridge that dies.

**Test.** `test_a_killed_bridge_takes_the_run_back_to_its_checkpoint` in `tests/cluster/test_nothing_real_leaks.py`.
