# A file of another run was believed if no peer contradicted it

**Found by.** An outside check of the core.

**How it showed.** With another run's file in one site's place, its healthy peer told a client of a request and three pairs that
this run never had.

**Cause.** Files were compared only where they overlap, and this run had not used that ledger yet.

**Fix.** A file names its run in a view, which takes no page of its own. One that lacks its site's last write is put aside if it
names neither the folder's run nor that of a whole peer's file.

**What else was tried or thought.** The first fix counted every file of another run as damaged. An existing test showed that this
would lose data: an earlier manual had users put a backup's `disks/` into a new folder. The finder proposed to count it as a
contradiction if a whole peer lacks agreed entries. But so does a peer that an injected `wipe` has just emptied, and the last true
copy would then be put aside.

**What is left.** A file is still believed if nothing contradicts it and it is from another copy of the same run, or its site has
never written, or no peer is on its machine.

**Cost.** Making a ledger file reads `run.json`.

**Test.** `test_so_is_one_whose_ledgers_this_run_has_yet_to_use` in `tests/cluster/test_foreign_files.py`.
