# A slow copy of a live folder lacks what was confirmed before it began

**Found by** an outside check of the operator's tools.

**How it showed.** `tar` into a slow pipe took 15 s. The restored folder lacked 94 of the 504 events that a client had heard before `tar` began.

**Cause.** Confirmed writes stay in the write log until their lap is full. The copy took the sites' files first. The lap was then moved and overwritten before the copy came to it.

**Fix.** None for a plain copy, so the bug is open. The manual now says to hold the log's lock, which keeps the mover from the sites' files. The check's own script lost nothing that way.

**Why there is no other.** The copy may take any time between the two files. So the log would have to keep every write for good, or each write would have to be in its site's file before it is
confirmed, which is what the log is there to avoid. Even that would not do: SQLite has a log of its own, with the same race, and a file that changes in place can be torn while it is read.
Only files that are never overwritten survive any copy, and that is another store. Moving a lap after some seconds would bound the age of what is lost, but a quiet cluster's laps would then
turn during every slow copy, where now they seldom do. And a name that sorts first would help only tools that sort. Neither was built.

**Cost.** While the lock is held, the sites wait once the log is full.

**Test.** `test_a_slow_copy_of_a_live_folder_has_all_that_was_confirmed_before_it_began` in `tests/cluster/test_limits_of_clusters.py` is expected to fail.
