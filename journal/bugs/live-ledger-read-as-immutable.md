# A live ledger was opened as immutable

**Found by** an outside reading of the code. No harm was seen in a run.

**Cause.** A reader told SQLite that a file could not change whenever it had no `-wal` beside it. That is also so while a site is dead, and between two saves of `sim`.
A writer could then change pages under a reader that takes no locks.

**Fix.** The audit of a live folder, and the host's checks, open the file with locks. Only a folder at rest is read as immutable, so that `check` makes no files in it.

**Test.** `test_a_reader_of_a_live_file_sees_a_writer_that_comes_later` in `tests/test_damaged_disks.py`.

**What the fix broke.** To lock a closed file, SQLite makes `-wal` and `-shm` beside it, so `check` wrote in a live folder, and
`test_check_writes_nothing_in_a_live_folder` failed. `check` now reads such a file from a copy in the temporary folder, and falls back to locks if a writer came during the copy.
