# A worker's death threw away a whole search

**Found by.** The search of 100,000 cases that met the planner's hang.

**How it showed.** After 57,000 cases, `explore --keep-going` printed only that a worker had died or hung. Any failure that it had
found was lost.

**Cause.** The search raised its error in place of returning what it had.

**Fix.** `explore` shows its counts and failures, saves the first failure, and then gives the error and its status.

**Cost.** None.

**Test.** `test_a_search_whose_worker_dies_shows_what_it_had_found` in `tests/faults/test_explore.py`.
