# Smaller wrong statements on the pages

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** Commands left out the folder's parents. A comparison's worst-served sites had the whole run's figures. A
circuit that swaps at once was called nested. A diagram ended before the crash that its text blamed.

**Cause.** The page used the folder's last name, the whole run's columns, the name of the policy's module, and the span of the
pair's own acts.

**Fix.** It uses the path as it was given, the window's columns, the nesting, and a span that takes in the faults before a void
pair's verdict.

**Cost.** None.

**Test.** `tests/workflow/test_true_pages.py`.
