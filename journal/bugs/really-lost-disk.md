# A file that was really lost or older was misread

**Found by** an outside check of the ledgers. A tester showed it for a file that was deleted under a running site.

**How it showed.** A site whose file was deleted told a client position 3,808 for 12,000. An old file was joined to the write log of a later
disk, and accepted keys were unknown. A site whose file was deleted as it ran went on with one copy of its ledger, and nobody knew.

**Cause.** Only `fault wipe` and `fault rollback` reset the count of moved writes and cut off the log. Every test lost its disks that way.
A read of a stream that had a gap, or came back short, was used as it was.

**Fix.** A real loss takes the path of an injected one. A site notes its last durable write in `traces/N.written`, and checks its file against that and
the log as it starts. The mover watches the files of running sites. Whoever finds something wrong sets a cell in shared memory, and the host stops
the site, mends the file, cuts off the log, records a `rollback` and restarts the site. A gap or a short read is such a finding. A site acts on no write once its file is gone, and the appender puts back a lap that is deleted under it.

**Cost.** One small unsynced write and two looks at a file for each write of a site, and a look at each file four times a second.

**Tests.** `test_a_site_restores_a_file_that_is_really_lost` and `test_a_file_from_before_a_wipe_is_not_joined_to_the_write_log` in
`tests/cluster/test_real_disks.py`, and five in `tests/cluster/test_write_log.py`.

**What failed first.** A test of the log copied a site's file without SQLite's own log, and so tested an empty backup.
A file from a history that a restore had given up still won against the current one, since its restarts were later. A starting host now puts aside a file that
lacks its site's last write and contradicts an intact peer's. It sees only the peers on its own machine.
