# A resume without checkpoints never dropped a trace

**Found by** an outside check of the system's limits.

**How it showed.** After `--resume --checkpoint-s 0 --drop-traces`, the traces grew until the disk was full.

**Cause.** No round may pass the newest checkpoint, and no newer one came.

**Fix.** When the traces call for a checkpoint and the run saves none, it gives up the one that it went on from. It is then like a new run with the same options, which `--resume` starts again.
To save one all the same would have gone against the option.

**Test.** `tests/cluster/test_room.py`.
