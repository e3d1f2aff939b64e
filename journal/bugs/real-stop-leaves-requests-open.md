# Requests that a real stop or crash left open did not fail the run

**Found by** a reading of the project's records.

**How it showed.** A run could exit with status 0 and `unsettled` requests, though no fault had been injected.

**Cause.** Any fault that was never undone excused the requests that it kept open.

**Fix.** Only an injected fault does. What a real one leaves open is unchecked.

**Cost.** None.

**Tests.** `test_requests_that_a_real_stop_or_crash_leaves_open_are_unchecked` in `tests/audit/test_unfinished_runs.py`.
