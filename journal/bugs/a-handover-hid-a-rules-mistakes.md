# A handover hid the mistakes of a user's rule

**Found by.** An outside check of the operator's tools.

**How it showed.** An `admit` rule raised three exceptions. After a rolling restart, `down` exited with status 0 and `policy_errors` was 0. The summary's counts of messages lacked the old shard's too.

**Cause.** Those facts lived in the shard's process, and the summary added up only the shards that were there at the end.

**Fix.** What the cluster has learnt is one record in the map, `Learnt`, which only grows. A shard goes on from it, its host reports it, and a backup has it.
A loss, a first mistake, or 1% more mistakes are worth a decision. The other counts go along with whatever else is decided, so an idle or steady cluster still decides nothing.
The council decides nothing at `down`, so a shard also leaves its part in its folder.

**Cost.** One more synced file at `down`, and at most about 2,000 more decisions for a rule that always fails. At first a rule that had ever failed gave status 3 at [every later `down`](an-old-mistake-failed-every-down.md).

**What is left.** A shard is ended by a kill, so the counts can lack its last 20 ms in a handover. If every host is killed at once, they are those of the last decision.
A node's own error is kept only if its shard ends in order, since a failing machine makes its nodes fail.

**What was rejected.** A decision for every change would break the bound on decisions that a new council relies on.

**Test.** `tests/cluster/test_learnt.py`.
