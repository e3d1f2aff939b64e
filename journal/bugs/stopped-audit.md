# A run never ended if its last audit was stopped

**Found by** an outside check of the operator's tools. One SIGSTOP was enough.

**Cause.** Only the host's main loop continued stopped children, and it is over by then.

**Fix.** Once the nodes are gone, the host continues its children's process group every second. That reaches the audit's own
workers too.

**Cost.** None.

**Test.** `test_a_stopped_audit_is_continued` in `tests/cluster/test_staying_alive.py`.
