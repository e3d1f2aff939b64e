# `run` and `sim` differed where one fault began as another ended

**Found by.** An outside check of runs' results.

**How it showed.** A site was killed at 500 ms for 200, and again at 700. The traces and `messages_per_request` differed.

**Cause.** The node was restarted and killed in the same instant. Under `sim` it had by then sent its first messages, and under
`run` it had not.

**Fix.** Of the faults of one time, the beginnings come before the ends, so the node stays dead.

**Cost.** None.

**Test.** `test_a_fault_at_the_very_start_or_at_the_end_of_another_is_as_under_sim` in `tests/cluster/test_nothing_real_leaks.py`.
