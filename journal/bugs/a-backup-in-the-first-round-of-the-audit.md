# A backup during the audit's first round

**Found by** an outside check of backups, which also saw `down` of a restored cluster die of a missing `spool`.

**How it showed.** The restored cluster's audit said that `audit/-1` was missing, and exited with status 1.

**Cause.** The first round begins by saving a checkpoint of no rounds. The backup took it for one with a share, whose folder must be there.
`move_in` in turn left such a checkpoint as one machine's. With that, each of several machines looks for its rows in a `spool` of its own. We found this by reading, and did not see the crash again.

**Fix.** A checkpoint of no rounds lacks nothing, which also mends the backups that exist. Several machines always get a shared checkpoint, even if it has been given up. It costs nothing.

**Tests.** The two of checkpoints in `tests/cluster/test_restored_folders.py`.
