# A mirror file of another history overwrote a sound machine's ledgers

**Found by.** The outside check of the fix for given-up backups.

**How it showed.** With one `mirrors.db` from a given-up backup, or from another run, up to 4 of 12 confirmed requests were
unknown at both ends after the next start.

**Cause.** A starting host took any mirror whose last write was later than its disk's, even if its own folder was known to be
current.

**Fix.** A folder that is not in doubt takes from a mirror only writes that continue its disks.

**What else was tried or thought.** Taking nothing at all would be simpler, but the mirror is what saves a snapshot that is too
recent to be noticed.

**What is left.** The foreign mirror still wins if the machine's own folder is old or lost at the same time, which is two bad
copies.

**Cost.** None.

**Test.** `test_the_mirrors_of_that_backup_overwrite_no_ledger` in `tests/cluster/test_backups_of_machines.py`.
