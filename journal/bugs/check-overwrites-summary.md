# `check` replaced the summary of several machines with an empty one

**Found by** an outside check of runs on several machines.

**How it showed.** `check DIR` audited the launcher's folder, which has no traces, and saved the result. A later tester found that the manual's way of merging the hosts' folders lost write logs, whose names are the same on each machine.

**Cause.** `check` took any folder for a whole run's.

**Fix.** It reads the `host-N` folders side by side, as `report` does, and the manual says to copy them so. It refuses a launcher's folder that has none. It saves its result only if it has found every trace, and never over a host's own summary.

**Cost.** None.

**Test.** `test_check_keeps_the_summary_of_several_machines` in `tests/cluster/test_folder_states.py`, and the crashed cluster in `tests/cluster/test_durable_runs.py`.
