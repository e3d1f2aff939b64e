# `--resume` in a copy of a project missed an edit to the copy's table

**Found by** an outside check of the operator's tools.

**How it showed.** A policy read a table beside its module in a call. The project was copied, the copy's table edited, and the copy's run resumed.
It ended with status 0 and 398 deliveries, where an unbroken run had 3,523.

**Cause.** The checkpoint names the table by its absolute path, so the original's table was checked.

**Fix.** The checkpoint also has the folder of each module that the scenario names. If that is now another, each file is also looked for at the same place
relative to it, and must be unchanged wherever it is found.

**What else was tried or thought.** Comparing with what the new process has read would not do, since `run` checks before it has called the policy.

**What is left.** A table that was deleted from the copy is not noticed, since the code may as well name the original's.

**Cost.** None.

**Test.** `test_a_copy_of_a_project_is_resumed_only_with_the_same_table` in `tests/workflow/test_late_reads.py`.
