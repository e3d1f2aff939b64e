# A deleted `-wal` could go unnoticed while its site ran

**Found by.** The project's own test of a deleted `-wal`, which failed once in CI and in none of the runs before it.

**How it showed.** The host never said that the site's file was not as it had left it. The test waited for four minutes.

**Cause.** The mover's lookout takes whatever a file looks like after a move for its own change. A deletion during the move was
part of that look, so the writes just moved were on one disk only until the next move or start, which on an idle cluster may never
come. A second order also passes the lookout: if SQLite has copied the whole log into the file, the file is whole without it. The
site then keeps reading the deleted log while later moves go to a new one.

**Fix.** A site notes the inodes of both files as it opens them. It compares them after each write and each read, and in a live
cluster a thread compares them four times a second.

**What else was tried or thought.** The first idea was to have the lookout compare the log's inode too. But SQLite deletes its log
with the last connection, so the log of a site that has just crashed vanishes lawfully, and the doubt could strike that site's
next process. Only a process that holds a connection can tell.

**What is left.** A file that is overwritten in place during a move keeps its inode. That is found by the next move or start.

**Cost.** One more `stat` for each write, two for each read of the disk, and a thread in each site of a live cluster.

**Test.** `test_a_log_of_sqlites_that_is_deleted_while_writes_move_there_is_noticed` and the test after it in
`tests/cluster/test_io_errors.py` force the two orders.
