# Threads that passed the same data frame read each other's half-written copy

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** 25 of 3,600 calls were refused as having no header row.

**Cause.** The copy was written in place, after a test for its existence.

**Fix.** It is made under a lock and renamed into place.

**Cost.** None.

**Test.** `tests/workflow/test_stale_results.py`.
