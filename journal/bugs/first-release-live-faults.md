# A folder of 0.1.0 with a live fault could not be brought up

**Found by** an outside check of the operator's tools. `up --out` ended in a traceback.

**Cause.** `faults/live.json` holds the name of a class that was renamed.

**Fix.** The reader ignores that name.

**Cost.** None.

**Test.** `test_a_folder_with_the_first_releases_live_faults_is_brought_up` in `tests/cluster/test_fault_commands.py`.
