# A wipe during a round gave a false verdict

**Found by** a run of the test suite, which failed once, and then by an outside check that paused a round with a site's disk open.

**How it showed.** A run that dropped its traces ended with status 1: "a had synced 106186 entries of stream 0, but its disk holds 36862". Nothing had been lost.

**Cause.** A round notes the number and the time of the last write that it has read, so that the next can tell whether the disk is still the same one.
It looked the time up after the reading. If the disk had been wiped in between, it noted -1, which is also what any disk answers for a write that it does not have yet.
The next round then took the new disk for the old one, and skipped its first writes. After a rollback, or once the new disk had grown as long, it noted the new disk's own time, with the same result.

**Fix.** The time now comes with the writes, from the same query. After each step the round also checks that the write before it is still there, and stops if it is not.
So what it notes always names the history that it read, and a disk that was set back is read from its start by the next round. A noted time of -1, which 0.6.0 may have stored, never matches.

**Options.** One read transaction for the whole disk would also do, but a slow round would then keep the site from emptying SQLite's log.

**Cost.** One more query for each pack that a live round reads. We did not time it alone.

**Test.** `tests/audit/test_disks_set_back.py` sets the disk back half-way and at the end, to a shorter and to a longer history.
