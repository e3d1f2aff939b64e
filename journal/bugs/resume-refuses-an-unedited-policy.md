# `--resume` refused, at random, a policy that nobody had edited

**Found by.** The outside check of the fixes for policies' tables.

**How it showed.** A lookup table from Polars' `group_by`, with integer keys, was refused in 2 of 8 runs. So was a list made from
a set, and a time stamp in minutes.

**Cause.** The new check of the import's values ignored a dictionary's order only if its keys were texts. It takes a value for one
that varies if one more import, a second later, gives another.

**Fix.** The order of a dictionary with any plain keys is ignored.

**What else was tried or thought.** Dropping the check would let two policies be mixed in silence, which is worse than a refusal
that loses nothing.

**What is left.** A date, or a list in a set's order, is still refused if the function can reach it. Nothing tells it from a
changed setting.

**Why it stays.** Take one policy that only prints its date, and one that picks its cut-off by it. Both leave the same record, a reachable value that is now
another, and the second must be refused. So it is with a list in a set's order, if the policy prefers its first item. To tell them apart is to decide whether two programs
give the same answers. More imports would make the refusal of a set's order rarer, but only by letting more such mixes pass. `sorted`, or a fixed `PYTHONHASHSEED`, avoids it.

**Cost.** None.

**Test.** `test_nor_does_one_that_is_only_now_and_then_another` in `tests/workflow/test_late_reads.py`. The date is an expected
failure.
