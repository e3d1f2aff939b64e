# An unknown speed was reported as 0

**Found by.** An outside check of the operator's tools.

**How it showed.** After a crash or a takeover that came after the window, the summary gave a speed of 0 and 0 requests per wall
second.

**Cause.** Only a host that lives through the window measures the speed, and its absence was stored as 0.

**Fix.** `speed` and `delivered_per_wall_s` are then `null`, and the printed summary leaves them out.

**Cost.** A program that reads `speed` must allow for `null`.

**Test.** `test_a_speed_that_no_engine_has_measured_is_unknown` in `tests/audit/test_audit_summary.py`.
