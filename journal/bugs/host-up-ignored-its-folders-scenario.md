# `host --up` refused a used folder, and then its own advice

**Found by** an outside check of the operator's tools. On a folder of an earlier release, whose defaults differ, `host SCENARIO --up` said to leave the scenario out. Without one it said the same.

**Cause.** `up` takes a used folder's own scenario if it is given none, but `host` did so only with `--resume`, and otherwise loaded the demo.

**Fix.** `host --up` with no scenario and no `--set` takes that of its used folder.

**Cost.** None.

**Test.** `test_a_host_that_is_given_no_scenario_takes_up_its_folders` in `tests/cluster/test_starting_again.py`.
