# `up` forgot that a fault log was lost

**Found by** an outside check of the audit's checksums.

**How it showed.** `check` failed on a folder without its fault log. After `up` and `down` it passed, with no fault fired. Without
`faults/live.json`, the next fault got an old number, and the audit called that a broken promise.

**Cause.** The sums were only in `engine.json`, which `up` deletes and a crash never writes.

**Fix.** A host notes the sum of its log in `traces/faults.sums` after each sync. It first checks the old sum, and a file that fails stays
listed there for good. So a loss is also noticed after a crash, under a running host, and on a machine that returns after a takeover.
`up` refuses a `scenario.json` that was edited since the last stop, as `check` does.

**Cost.** One more small durable write for each change of a fault. Once a log has been lost, every later audit of the folder lists its
findings as unchecked, also those of later uses. Other machines' copies of the log count in the figures, but do not lift that.

**Tests.** In `tests/cluster/test_evidence.py`: `test_a_lost_file_of_faults_is_missed_in_every_later_audit`, the two tests after it, and
`test_a_machine_that_is_back_without_its_fault_log_does_not_pass`.
