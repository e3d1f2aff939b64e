# A fault at time 0 gave `run` a false violation

**Found by.** An outside check of runs' results.

**How it showed.** With a site paused or killed from `at_ms = 0`, `run` said that a promise was broken, and 17 figures differed
from `sim`'s.

**Cause.** `sim` started every node and then applied the fault. `run` applied it first and never started the node, whose first
life was then a restart. The audit took it for a site that had never restarted.

**Fix.** A fault on nodes takes hold at one microsecond at the earliest, under both engines. It is then like a fault at any other
time.

**What else was tried or thought.** Applying the faults of time 0 just after the processes have started would race with their
first step.

**Cost.** A site that is held from 0 has sent its clients' first requests, so the figures of such scenarios change.

**Test.** `test_a_fault_at_the_very_start_or_at_the_end_of_another_is_as_under_sim` in `tests/cluster/test_nothing_real_leaks.py`.
