# `check` called promises broken in a copy of a running cluster

**Found by** a developer, from a lead that the [fix for older copies](stale-copies-of-host-folders.md) had left.

**How it showed.** A plain `cp -a` of three running hosts' folders was enough: 7 of 11 such copies had 8 to 23 violations, such as "it was never on
both disks". Folders that were copied seconds apart had thousands.

**Cause.** The audit took each disk for its site's last, as it is after a crash. But one machine's disk had been copied before another's trace, and so lacked
what that trace was told. And a folder's `disks/` can be copied before its own `traces/`, so that neither disk has what a site had synced.

**Fix.** If no end of the run is on record, an entry that one disk lacks may have reached it after that site's trace ends. And if a trace has synced
more of a ledger than either disk holds, what that ledger's sites were told is unchecked where it does not fit. None of 217 copies and mixtures of copies then had a violation.
They were of `up` and `run`, with traces kept and dropped, and with kills, a wipe and a pause between the copies.

**Cost.** After a real crash, a site that was told of an entry which the other never stored is a violation only if the other's trace goes on past that moment.
Synced entries that both disks lack are unchecked. The files alone cannot tell either case from a copy. The status is 1 all the same.

**Test.** `test_folders_and_disks_that_were_copied_at_different_moments_of_a_run` in `tests/cluster/test_stale_copies.py`.
