# An executor's workers ran the policy that they had loaded earlier

**Found by.** An outside check of the Python interface.

**How it showed.** A notebook swept with Dask, edited and reloaded its policy, and swept again. It got the old 580 pairs a second
for a true 0, and no word.

**Cause.** A worker saw that its objects differed, and ran them all the same. That only kept the row out of the log. A worker also
kept what its earlier runs had read.

**Fix.** Such a worker declines the run, and the sweep's own process does it and says so. A worker whose code may have read files
is compared again at each sweep.

**What else was tried or thought.** An error would have stopped a notebook that had merely filled a cache of its policy.

**Cost.** Those runs use only the cores of the sweep's own machine.

**Test.** `test_an_executors_workers_do_not_run_what_they_loaded_earlier` in `tests/workflow/test_stale_results.py`.
