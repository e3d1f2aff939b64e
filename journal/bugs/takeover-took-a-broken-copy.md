# A takeover threw away a good import of a policy for a broken copy

**Found by.** The outside check of the fixes for policies' tables.

**How it showed.** A policy kept its start time, and had an `Enum` with an `__init__` or a settings object. With no file edited, a
takeover left it failing in every call, or stopped all hosts.

**Cause.** The fix for tables that change. A value that differs at every import counted as a change if a copy existed, and some
ordinary objects do not outlast being copied.

**Fix.** A takeover judges changes as `--resume` does, so the copy is used only after a real one.

**What is left.** After a real change, such a policy still has only its broken copy.

**Cost.** A takeover takes over a second longer if the policy has such a value.

**Test.** `test_a_value_that_differs_at_every_import_is_no_reason_to_use_the_copy` in `tests/cluster/test_keeping_a_policy.py`.
