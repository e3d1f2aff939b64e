# A takeover crashed in a policy's database, or refilled it from an edited table

**Found by** a tester of [the earlier fix](a-takeover-ran-another-policy.md).

**How it showed.** A table was edited, and a machine was lost. The hosts died of SIGSEGV if a cursor had unread rows. A database that came from a WAL file could no longer be read.
The hosts stopped if a call had made the connection, or for a subclass of `threading.local`, or for a lock at the top once the table was gone.
A temporary table, or a cached database, was filled from the edited table in silence. So were a cached object with a lock and a thread's own data.

**Cause.** `deserialize` frees what an unfinished query uses, and keeps the header's mark of a WAL. It covered only the main database. A cache's entry that had no copy was dropped without a check.

**Fix.** The contents go back by SQLite's backup, after the queries are ended, and only if they differ. What cannot be put back must come out the same:
a temporary database is compared, and a call's connection or a cache's entry is made again only if the files that may have filled it are unchanged.
Otherwise the hosts stop and say why. Locks are always new, and a thread's own data is copied.

**What else was tried or thought.** A new connection with the old contents would serve everywhere, but it would lose the old one's functions and converters in silence.

**Cost.** A cached database in memory stops the hosts after an edit to any of the policy's tables, since nothing says which one filled it.

**Test.** The first test in `tests/cluster/test_keeping_a_policy.py`, and `test_a_database_that_cannot_be_refilled_is_not_filled_from_another_table`.
The crash showed there only once the test had freed memory overwritten.
