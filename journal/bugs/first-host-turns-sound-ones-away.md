# A wrong first host made the sound ones exit

**Found by** an outside check, once. A developer repeated it, and found the second case by reading the rule.

**How it showed.** Rank 0 of three had a folder from a history that a restore had given up. The sound hosts exited as turned away, and it stayed.
Worse, a host of rank 0 that came back with another `--speed` during a takeover ended survivors of the live cluster.

**Cause.** Of two hosts that disagreed and had not started, the first in the list was right. Its rank says nothing of its folder's history. And a host
that starts again for a takeover counted as one that had not started.

**Fix.** A host that starts again for a takeover gives way to none that has not started. Between two histories, a host gives way only to more than half of the
machines, or to half with the first among them.

**Cost.** While neither history has that many hosts, both sides wait, and say why after `--wait` seconds. The larger side need not be the one that the operator wants.

**What else was thought of.** Counting for every kind of mismatch would delay the answer to a mistyped command until most hosts are there. So at a start of the whole
cluster the first host still decides on the scenario, the options and the run.

**Tests.** `test_the_sound_hosts_wait_for_another_folder_in_its_place` in `tests/cluster/test_backups_of_machines.py`, and
`test_a_first_host_with_other_options_ends_none_that_are_taking_over` in `tests/cluster/test_turned_away.py`.
