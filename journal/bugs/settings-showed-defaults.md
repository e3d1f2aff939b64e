# The report's settings showed defaults that no node had

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** Every node had `fade_ms` 777, and the page said 50. An unset `t1_ms` was shown as `auto`.

**Cause.** The page knew only of the columns for memories, optics and link fidelity.

**Fix.** It takes each node's and link's own hardware, and says `not set` where that is so.

**Cost.** None.

**Test.** `tests/workflow/test_true_pages.py`.
