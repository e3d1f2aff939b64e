# A sweep counted runs twice where two ranges meet

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** `0.8:0.9:0.1,0.9:1:0.05` gave six runs at 0.9 from three simulations, and an interval under half as wide as it
should be.

**Cause.** Repeats were found by spelling, and `0.9` and `0.90` became one number only in the table.

**Fix.** Values are compared as numbers when the grid is made.

**Cost.** None.

**Test.** `tests/workflow/test_stale_results.py`.
