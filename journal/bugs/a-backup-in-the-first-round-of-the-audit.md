# A backup during the audit's first round

**Found by** an outside check of backups, which also saw `down` of a restored cluster die of a missing `spool`.

**How it showed.** The restored cluster's audit said that `audit/-1` was missing, and exited with status 1.

**Cause.** The first round begins by saving a checkpoint of no rounds. The backup took it for one with a share, whose folder must be there.
`move_in` in turn left such a checkpoint as one machine's. With that, each of several machines looks for its rows in a `spool` of its own. We found this by reading, and did not see the crash again.

**Fix.** A checkpoint of no rounds lacks nothing, which also mends the backups that exist. Several machines always get a shared checkpoint, even if it has been given up. It costs nothing.

**Tests.** The two of checkpoints in `tests/cluster/test_restored_folders.py`.

## A backup after a rolling restart

The same line had a second fault. An heir fetches its share of the audit only at the next round, so after a rolling restart no serving shard may have one.
The backup then fetched every share from its keeper, but had already judged the audit incomplete, because the round's folder was not there. The restored folder listed all audited time as unchecked.
A missing folder now matters only if it is still missing after those fetches. [A test that had been shortened](../loosened-checks.md#a-second-reading-of-the-changes-since-f01f8214) showed it, and `tests/cluster/test_forgetting.py` now makes that state on purpose.
