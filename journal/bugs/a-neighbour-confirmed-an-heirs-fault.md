# A fault was still confirmed and never fired, and a restore dropped a waiting one

**Found by.** The script of an outside check, which still failed after [the first fix](a-fault-confirmed-in-a-handover.md).

**How it showed.** Of 15 commands that exited with status 0 in a rolling restart, 14 had fired.

**Cause.** A machine answered for a fault by its running shards alone, but named the nodes of all. So a running shard confirmed the fault of an heir that was still starting beside it, and which then missed it.

**Fix.** A starting shard holds back every fault that touches its nodes. The command then waits for it, and fails if it was missed.

**The restore.** A copied folder may lack a firing, so a new council counts its waiting faults as over. A backup's map and log have every firing up to its time, so they are now trusted.

**Cost.** None.

**Tests.** `test_a_running_shard_does_not_confirm_a_fault_for_an_heir_that_is_starting_beside_it`, and the test of a drain and a restore in `tests/cluster/test_learnt.py`.
