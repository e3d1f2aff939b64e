# The first hosts' log was lost under `run --hosts`

**Found by** an outside check of runs on several machines.

**How it showed.** A node that was killed by a signal left no line in `host.log`.

**Cause.** A keeper started its first host's process before its own standard error had moved to that file.

**Fix.** It starts that process in its first step.

**Cost.** None.

**Test.** `test_the_first_hosts_of_a_launched_run_log_to_their_folders` in `tests/cluster/test_live_folders.py`.
