# A sweep turned sites' names into numbers

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** The sites `1.1` and `1.10` were pooled in one mean, and `1_2` became 12.

**Cause.** Every column of settings went through `int` and `float`.

**Fix.** The keys that name something stay text. Any other column is read as `--set` reads it, and has numbers only if no two
words give the same one.

**Cost.** None.

**Test.** `tests/workflow/test_stale_results.py`.
