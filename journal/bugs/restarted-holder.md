# A lost machine is not taken over if the holder of its mirror has restarted

**Found by** reading the rules of [takeovers](../takeover.md#the-mirror-must-be-as-good-as-the-disk).

**How it showed.** The lost machine's sites stay down until it is back, or an empty host is started in its place.

**Cause.** A host that starts cannot tell whether its folder is old. The lost machine may only be paused, so an old mirror would lose confirmed
writes with just one old folder.

**Fix.** [Three copies](../three-copies.md). Two copies are enough for an heir, even if both their holders have restarted.

**What was tried.** A holder renews its reservation soon after each write to a mirror, so most old folders are found out. In `models/takeover.pml`
we let a holder vouch after a restart unless it is found out (`VOUCH_UNLESS_FOUND_OLD`). Spin loses a confirmed write: the snapshot is from just
before the last write, and the holder died before it had renewed. Only the two machines knew of that write, so for all the others this looks like a power cut in which nothing was lost.

The model holds if no write is confirmed before a majority has recorded the holder's renewal (`TELL_AFTER_RENEWING`). So a safe fix exists, but it puts a synced write on a
majority of the machines, and a further round trip, into every confirmation. We did not build it. With three machines it would not help, since
a holder that restarts must hear both others before it counts.

**Test.** `tests/cluster/test_partial_cuts.py` takes a machine over after a holder's restart.
