# A deleted `-wal` stopped every site of its machine

**Found by.** An outside check of the operator's tools, which put an older file in a running site's place the way SQLite's manual
asks.

**How it showed.** Once the write log was full, every site refused requests as `disk_error` until the cluster was restarted.

**Cause.** The running site kept SQLite's index of that log alive, so each new connection read frames that were gone. SQLite
reports a short read as an I/O error, which the mover waited out for ever.

**Fix.** A short read counts as damage. The host stops the site and mends its file.

**Cost.** None.

**Test.** `test_a_deleted_log_of_sqlites_is_not_taken_for_a_failing_disk` in `tests/cluster/test_io_errors.py`.
