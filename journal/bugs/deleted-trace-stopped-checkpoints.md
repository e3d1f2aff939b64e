# A deleted trace stopped the checkpoints in silence

**Found by** a tester of runs and their folders.

**How it showed.** After one trace was deleted in a `run` on three machines, no checkpoint counted any more, and no log said so. Once a host
ended with status 3 for a missing `0.db-wal`.

**Cause.** The keeper took every missing file for a checkpoint that its finished host had deleted, and tried again for ever. Each try opened
and closed the disks. Closing deletes a disk's log, which the host's last sync might just have listed.

**Fix.** The keeper reports a checkpoint that it has failed to pack twenty times, and names the file. The last sync allows for a file that has
gone. It syncs the logs before the disks, into which their content moves.

A checkpoint names the time of each trace's last record. If the trace lacks that record, the parcel keeps what was copied before, and ends
in a blank record and a seal. So the checkpoint counts, and the audit sees the gap after a recovery. If the node has begun a new trace, that is
copied from its start.

The same reading showed four more. An older copy was packed as if it were whole, since a mapped trace has room beyond its records, and
`--resume` on one machine took one too. A damaged page was packed without its sum, and now becomes a hole. A keeper deleted the sums of the
traces that it kept, and made none for those that it restored.

**Cost.** The last sync has two steps. A keeper checks the sums of what it packs, and makes sums of what it restores. This was not measured.

**Tests.** `test_checkpoints_and_a_recovery_after_traces_were_deleted` in `tests/cluster/test_recovery.py`, and those from
`test_a_checkpoint_that_cannot_be_packed_is_reported_once` on in `tests/cluster/test_parcels.py`.
