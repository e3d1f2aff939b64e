# A second sweep of long runs hung

**Found by** an outside check of runs and figures. Its worker waited for ever.

**Cause.** The worker was forked after Polars had started threads, and its live audit uses Polars.

**Fix.** Workers are spawned once Polars is loaded, which costs each its imports.

**Test.** `test_a_sweeps_workers_can_audit_as_they_go_after_the_caller_has_used_polars`.
