# The faults' table depended on dropped traces

**Found by** an outside check of runs.

**How it showed.** Sites whose last pairs were over 10 s before a fault counted as not hit if the traces were dropped, or if the run was
large.

**Cause.** Rounds kept a pair's links only near faults that had been logged. A round cannot know the faults that are to come.

**Fix.** Rounds keep a hash of each pair's route, and the links of each route once. A large run's report carries each two sites' last five
pairs from stretch to stretch.

**Cost.** `results/` has one more row for each pair, also in a run with no fault.

**Tests.** `test_a_fault_hits_sites_whose_last_pairs_were_audited_long_before_it` in `tests/workflow/test_large_runs.py`.
