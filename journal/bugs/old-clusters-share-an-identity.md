# Two clusters of an earlier release shared an identity

**Found by** reading [the manual's exceptions](../the-manuals-exceptions.md).

**How it showed.** Two clusters on several machines, which an earlier release had made of one scenario, got the same `run_id`. So one's cursors, folders and ledger files passed for the other's.

**Cause.** Those releases stored no identity. Their hosts may come back one by one, so each worked it out from the scenario alone.

**Fix.** Only the first half is now of the scenario, which still keeps such a folder out of a run that has drawn its identity. A host takes the second half from any other that has one. If
a member of every majority has none, it is worked out from the key, which all hosts that hear each other share. A launcher makes a new key for each cluster.

**What else was thought.** The first machine could draw it, as for a new run. But that needs every machine, or two could draw and never work together again.

**Cost.** A backup from before the upgrade gets another identity if all folders are restored from it with another key. A client then raises `history_lost`, which is true.

**What is left.** Two such clusters that are started by hand with one key still share an identity. A folder that this release has never used can join either.

**Test.** The last three in `tests/cluster/test_run_identity.py`, and an expected failure in `tests/cluster/test_limits_of_clusters.py`.
