# A host that was a container's first process kept zombies

**Found by** an outside check of the operator's tools, in a PID namespace.

**How it showed.** Each `swapchain restart` left a zombie for every node and helper, which count against the container's limit on processes.

**Cause.** When a shard ends, its nodes die after it and go to process 1. The host waited only for children that it had started.

**Fix.** As process 1, `host` and `run` fork at once. The parent reaps, passes signals on, and ends with the command's status. It costs one idle Python.

**Rejected.** A wait for any child in the host would take statuses from `subprocess`, which then reports 0. A probe that had failed would have passed.

**Test.** `test_a_host_that_is_a_containers_first_process_leaves_no_zombies_and_hears_signals`.
