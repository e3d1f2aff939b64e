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

**It came back, for a whole `disks/`.** [Stamps](../histories.md) caught single files. But the exception for new folders let any
run's `disks/` in, even of another scenario, and clients heard its requests under the folder's own identity. So did every folder
with no map, as after a finished `run`. There two foreign files vouched for each other, and `ask` found a request that nobody had made.

Refusing them all was the simplest fix, but it would leave a backup of `disks/` alone useless. So `disks/run` now names the run and the
scenario. A folder that has never had a ledger *becomes* that run, and counts as a restored backup, so its old clients get `history_lost`. Any other is
refused. A file of another run that lacks its site's last write is put aside with no witness.

**Cost.** Making a ledger file reads `run.json`.

**Test.** `test_so_is_one_whose_ledgers_this_run_has_yet_to_use` in `tests/cluster/test_foreign_files.py`, and `tests/cluster/test_stray_folders.py`.
