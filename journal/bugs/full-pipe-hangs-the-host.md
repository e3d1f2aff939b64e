# A node's full pipe hung its host for good

**Found by** an outside check of the operator's tools. It took some dozens of faults during a pause, or a table of 1,600 faults.

**Cause.** The host wrote to the pipe under its lock, and continued or woke the node only afterwards.

**Fix.** The host never waits for room in a node's pipe. It keeps the rest, and sends it when there is room. A stopped node gets
only the last table.

**Cost.** None.

**Test.** `test_a_table_of_faults_that_overfills_a_nodes_pipe_hangs_no_host` in `tests/cluster/test_staying_alive.py`.
