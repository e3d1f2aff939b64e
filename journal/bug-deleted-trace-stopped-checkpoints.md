# A deleted trace stopped the checkpoints in silence

**Found by** a tester of runs and their folders.

**How it showed.** After one trace was deleted in a `run` on three machines, no checkpoint counted any more, and no log said so. Once a host
ended with status 3 for a missing `0.db-wal`.

**Cause.** The keeper took every missing file for a checkpoint that its finished host had deleted, and tried again for ever. Each try opened
and closed the disks. Closing deletes a disk's log, which the host's last sync might just have listed.

**Fix.** The keeper reports a checkpoint that it has failed to pack twenty times, and names the file. The last sync allows for a file that has
gone. It syncs the logs before the disks, into which their content moves.

**Cost.** The last sync has two steps.

**What is left.** No later checkpoint counts, so a recovery goes back to the last one before the deletion. A parcel would need a way to
hold a trace with a gap at its end. That was not attempted, and `test_checkpoints_go_on_without_a_trace` is expected to fail.

**Tests.** `test_a_checkpoint_that_cannot_be_packed_is_reported_once` and `test_a_log_that_goes_while_the_evidence_is_synced` in
`tests/cluster/test_parcels.py`.
