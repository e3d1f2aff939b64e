# A Polars query in a policy's call hung `run` and `up`

**Found by.** The outside check of the fixes for policies' tables.

**How it showed.** The run stood still for good, waiting for a turn to end at three relays, and nothing named the policy. `sim`
worked.

**Cause.** The trial starts Polars' threads before the nodes are forked, and a node waits for threads that it does not have. The
watchdog cannot end a wait in native code, and the last resort counted only CPU time.

**Fix.** A node whose call goes on for as long again after it was stopped is ended like one that loops, with its stack. The run
then ends with status 3.

**What is left.** The query still does not work in a node. That would need nodes that are not forked from a process that has run
the user's code, which was not tried.

**Cost.** None.

**Test.** `test_a_policy_that_waits_for_polars_in_a_node` in `tests/cluster/test_own_code.py`, whose second case is an expected
failure. The test of a fault that cannot take hold used such a hang, and now turns this limit off.
