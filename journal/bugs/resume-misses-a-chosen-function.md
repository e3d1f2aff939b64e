# `--resume` missed that the environment had chosen another function

**Found by.** The outside check of the fixes for policies' tables.

**How it showed.** A variable chose one of two lambdas at the import. The run was resumed with the other, and exited with 0.

**Cause.** Among the import's values a function counted by its name, which two lambdas or two branches of an `if` share.

**Fix.** It counts by its code.

**Cost.** None.

**Test.** `test_a_run_is_resumed_only_with_the_values_that_the_import_gave[a function]` in `tests/workflow/test_late_reads.py`.
