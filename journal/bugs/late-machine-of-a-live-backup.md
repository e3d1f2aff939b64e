# A late machine of a live backup was refused as another history

**Found by.** The outside check of the fixes for restores and for lost files.

**How it showed.** Four machines were restored from folders that had been copied a second apart while the cluster was up. The last
one's host started 10 s late, and was turned away for good.

**Cause.** The fix for given-up backups. With four machines or more, a host joins without hearing all. It marked a fork at the end
of what it had heard, and the folder that was copied last had gone on beyond that.

**Fix.** A host whose folder had not stopped in order marks a fork only if it has heard every machine, and none knows a later
reservation of its own.

**What else was tried or thought.** Waiting for every machine would keep the mark, but would stop a restore that has always
worked.

**What is left.** Such a restore with a machine absent leaves no mark, so a later backup of the given-up history is not refused.

**Cost.** None.

**Test.** `test_a_backup_of_a_live_cluster_is_not_branched_off_before_every_machine_is_heard` in
`tests/cluster/test_backups_of_machines.py`.
