# The interval of a count of refusals ended at 1

**Found by.** An outside check of sweeps.

**How it showed.** `reasons.low_fidelity` was given as 26 (26 to 1).

**Cause.** Any figure whose name ends in `fidelity` was taken for one.

**Fix.** Reasons are counts, and no interval is cut at 1 if a value lies above it.

**Cost.** None.

**Test.** `test_a_count_of_refusals_for_fidelity_is_no_fidelity` in `tests/workflow/test_sweep.py`.
