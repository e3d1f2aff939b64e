# A large sweep mixed two versions of its scenario

**Found by** a review of the manual's exceptions. The manual asked users not to edit the files meanwhile.

**Cause.** A sweep of over 200 settings loads each as its turn comes. After an edit, one table held rows of both networks, and nothing said so.

**Fix.** After each such load, the sweep loads that scenario's first setting again, and stops if it has changed. The finished runs are logged by their content, so the same command then does only what is missing.

**Cost.** Such a sweep loads a scenario twice for each setting.

**Not chosen.** Watching which files a load opens would also hear other threads, such as an executor's.

**Test.** `test_a_large_sweep_stops_if_its_files_are_edited` in `tests/workflow/test_stale_results.py`.
