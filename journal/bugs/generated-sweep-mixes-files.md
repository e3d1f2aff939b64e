# A sweep of generated networks mixed two versions of a file

**Found by.** An outside check of the clients.

**How it showed.** With `--generate grid --set load.demand=mine.csv` and an edit during the sweep, the rate seemed to rise from 20
to 345 a second with a setting that has no effect on it.

**Cause.** Each seed of a generated network loads its scenario as its run comes up. Only settings that were loaded late were
compared with the first load, and a generated scenario was assumed to have no files.

**Fix.** Every late load is compared, and the first setting stands for the files that all runs share.

**Cost.** One more load of a scenario for each run of a generated network.

**Test.** `test_also_a_small_sweep_of_generated_networks` in `tests/workflow/test_stale_results.py`.
