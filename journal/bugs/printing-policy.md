# A policy that printed failed under `up`

**Found by** an outside check of the operator's tools. Nothing was delivered any more.

**Cause.** The nodes' output was the launcher's pipe, which closes when `up` returns.

**Fix.** A launched host's children write to `host.log`. What cannot be written is dropped, and raises nothing.

**Cost.** A talkative policy now fills `host.log`.

**Test.** `test_a_policy_may_print_after_up_has_returned` in `tests/cluster/test_staying_alive.py`.
