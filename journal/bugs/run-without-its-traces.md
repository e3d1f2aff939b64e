# A run would not open without `traces/`

**Found by** an outside check of a researcher's use.

**How it showed.** `Run` asked for `host-N` folders, though the run had dropped its traces and `results/` was whole.

**Cause.** A folder with no trace was taken for the top of a run on several machines.

**Fix.** A folder that has `engine.json` is a run's own.

**Cost.** None.

**Test.** `test_a_run_opens_without_its_traces_and_says_what_it_lacks`.
