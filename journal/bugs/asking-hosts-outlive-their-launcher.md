# Hosts that asked for a run's result outlived their launcher

**Found by** a tester of the hosts, who tried to break [an earlier fix](resume-by-hand-after-an-upgrade.md).

**How it showed.** `run --resume` failed, with an edited policy and one machine out of reach. Both were put right, and a retry 8 s later was told
that the folder was in use by a cluster that is up.

**Cause.** A keeper asks the other machines while it is being made, before the thread that listens for the launcher's stop has started. So it asked for the whole of `--wait`.

**Fix.** It looks for the stop between its questions, and while it lingers for the others to ask. A host without a keeper was already given the same check.

**Cost.** None is known.

**Test.** `test_hosts_that_ask_for_the_result_of_other_code_end_when_their_launcher_fails` in `tests/cluster/test_turned_away.py`.
