# `explain` refused void pairs of an intact run

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** It said that no trace held a pair, and six did.

**Cause.** The search follows loads from the site that planned the pair, and looked everywhere only if some node had no record at
all. A site that crashed before its load has the void verdict, and no load.

**Fix.** The search looks everywhere if some node on the trail loaded nothing.

**Cost.** None.

**Test.** `tests/workflow/test_true_pages.py`.
