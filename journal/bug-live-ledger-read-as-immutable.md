# A live ledger was opened as immutable

**Found by** an outside reading of the code. No harm was seen in a run.

**Cause.** A reader told SQLite that a file could not change whenever it had no `-wal` beside it. That is also so while a site is dead, and between two saves of `sim`.
A writer could then change pages under a reader that takes no locks.

**Fix.** The audit of a live folder, and the host's checks, open the file with locks. Only a folder at rest is read as immutable, so that `check` makes no files in it.

**Test.** `test_a_reader_of_a_live_file_sees_a_writer_that_comes_later` in `tests/test_damaged_disks.py`.
