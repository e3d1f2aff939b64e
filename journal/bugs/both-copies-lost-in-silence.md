# Sites started from an old or empty mirror without a word

**Found by** an outside check of the operator's tools, which restored the holder of a mirror from a backup. Confirmed requests vanished, and nothing said so.

**Cause.** Two things. A holder was shown as running before its mirrors were filled again, so the operator went on to the next machine too soon.
And a host that had caught up with the majority forgot that its folder had been old, so nobody could tell later that both copies were.

**Fix.** A folder that is found to be old or empty notes on disk that its copies are in doubt, until each is filled again. `status` and `up` wait for that
before they say "running". A host that finds both copies in doubt names the sites in its log, in `status` and in the summary of `down`.

**Cost.** `up` can take longer by the time that a mirror takes to fill. The sites serve meanwhile. We first meant to keep the host from running until
then, but a full disk on another machine would have kept its sites down.

**Limit.** A folder is found to be old by its reservation, or by being a copy. [A later fix](three-silent-losses.md) narrows what shows neither.

**Test.** `tests/cluster/test_lost_copies.py`, and `takeover.pml` with `-DBOTH`.
