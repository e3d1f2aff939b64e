# A file of another run was believed if no peer contradicted it

**Found by.** An outside check of the core.

**How it showed.** With another run's file in one site's place, its healthy peer told a client of a request and three pairs that
this run never had.

**Cause.** Files were compared only where they overlap, and this run had not used that ledger yet.

**Fix.** A file names its run in a view, which takes no page of its own. A full check counts another run's file as damaged.

**What else was tried or thought.** The finder proposed to count it as a contradiction if a whole peer lacks agreed entries. But
so does a peer that an injected `wipe` has just emptied, and the last true copy would then be put aside.

**What is left.** A file from another copy of the same run, or one that an earlier release made, is still believed if nothing
contradicts it.

**Cost.** A full check reads `run.json`.

**Test.** `test_so_is_one_whose_ledgers_this_run_has_yet_to_use` in `tests/cluster/test_foreign_files.py`.
