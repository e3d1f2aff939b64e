# One lost file made every site refuse, and a slow copy still killed the host

**Found by** a tester of the operator's tools. After one ledger file was deleted under load, all sites refused as `disk_error` for seven seconds,
and a `run` ended with status 3.

**Cause.** [An earlier fix](copy-kills-the-host.md) waited until the files had been at rest for a second. The mover kept touching them, and could not
free the write log meanwhile. The wait also did not protect the host from a copy that paused.

**Fix.** There is no wait. The host mends a plain copy in `mending/`, and renames that into place. So it never maps a file that somebody else may cut.

**Cost.** Mending needs room for one more copy of the file.

**Test.** The last two in `tests/cluster/test_real_disks.py`.
