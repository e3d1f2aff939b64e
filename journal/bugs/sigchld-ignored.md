# `sim` died at its first checkpoint if SIGCHLD was ignored

**Found by** an outside check of checkpoints.

**How it showed.** Started from a wrapper that ignores SIGCHLD, it failed with ECHILD.

**Cause.** That setting lasts across `exec`, and makes the kernel reap children before they can be waited for.

**Fix.** The command and a launched host restore the default as they start.

**Cost.** None.

**Test.** `test_a_parent_may_ignore_sigchld` in `tests/faults/test_untrusted_checkpoints.py`.
