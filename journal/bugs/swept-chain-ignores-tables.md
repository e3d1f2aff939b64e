# A swept chain ignored its table of demand

**Found by.** An outside check of the clients.

**How it showed.** `--generate chain --vary load.demand=light.csv,heavy.csv` gave 1,664 a second for both files, which give 18 and
578.

**Cause.** A chain always got the sweep's own load between its ends. The guard against keys that this makes void knew only
`demand.*`.

**Fix.** A chain uses `load.demand` or `load.trace` if the sweep sets one. With `src`, `dst` or `clients` too, the sweep is
refused.

**Cost.** None.

**Test.** `test_a_table_of_demand_is_used_by_a_swept_chain_or_refused` in `tests/workflow/test_stale_results.py`.
