# A sweep missed an edit to a table that was cached at the import

**Found by.** An outside check of sweeps.

**How it showed.** A policy loaded its table with `functools.cache`, and called that once at its import. After an edit, a sweep
into the same folder gave the old figures.

**Cause.** The digest followed a wrapper only to its function, and not to what it holds.

**Fix.** It takes in all that the wrapper refers to: a cache's contents, and bound arguments.

**Cost.** A sweep does its runs again if a cache holds something else than last time.

**Test.** The ways "cached at import" and "bound at import" in `tests/workflow/test_stale_results.py`.

**What the fix got wrong.** The first version could not see through a bounded cache's links, and so logged no run of such a
policy. An outside check of the fix found that.
