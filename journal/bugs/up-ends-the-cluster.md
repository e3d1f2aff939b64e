# `up` ended a live cluster if it could not reach one lost machine

**Found by** an outside check of runs on several machines.

**How it showed.** Two of five machines were lost. `up --out` brought one back, failed to reach the other, and all hosts stopped.

**Cause.** A launcher that fails interrupts the hosts that it has started, and one of them had joined the cluster.

**Fix.** Hosts that are started for a used cluster are left to go on. The message says so, and the same command starts the rest.

**Cost.** After a failed or interrupted `up` on a used folder, hosts that cannot join wait for `--wait` seconds before they end.

**Test.** `test_up_that_cannot_reach_one_lost_machine_leaves_the_cluster_up` in `tests/cluster/test_live_folders.py`.
