# A backup's trace in a crashed cluster's folder passed for whole

**Found by** a tester of runs and their folders.

**How it showed.** After a crash, a trace and its sums were copied from a backup. `check`, and the next `up` and `down`, reported broken
promises or a clean pass, and listed no gap.

**Cause.** All that was known of a crashed trace's length was in its sums, which came back with it.

**Fix.** The host writes the time of each node's start to `traced`, beside `traces/`, once the node has recorded it. `up` and `check` give a
trace that ends before that time a gap. Going back to a checkpoint deletes the file.

**What was rejected.** Doubting every trace that ends in a seal needs no file. But a sound crash leaves such a trace too, if a fault has
held its node since the last `up`.

**Cost.** One write without a sync at each start of a node. One older trace gives all of that machine's traces a gap, as an empty one does.

**What is left.** A copy that was made after its node's last start was not noticed, until [`reached`](trace-did-not-show-its-shortfall.md) replaced `traced`.

**Test.** `test_older_traces_that_are_put_into_a_crashed_folder` in `tests/cluster/test_lost_traces.py`.
