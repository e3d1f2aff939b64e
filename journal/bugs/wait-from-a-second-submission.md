# A wait ran from the second submission if the first was in a gap

**Found by** a tester of the audit's fixes.

**How it showed.** A site lost part of its trace and restarted, and its clients sent their open requests again. Their waits were too short, by up to 119 ms in the test.

**Cause.** The audit took the first submission on record for the first of all.

**Fix.** A request's identity tells when it was made. If that was within a gap, and before the submission on record, the request has no time of submission and no wait,
like one that was never sent again. The checks keep the time on record: to them an unknown time is a late one, which would have made one rule stricter.

**Cost.** None.

**Test.** `test_no_wait_runs_from_a_second_submission_whose_first_is_in_a_gap` in `tests/audit/test_crashed_runs.py`.
