# A Polars query in a policy's call hung `run` and `up`

**Found by.** The outside check of the fixes for policies' tables.

**How it showed.** The run stood still for good, waiting for a turn to end at three relays, and nothing named the policy. `sim`
worked.

**Cause.** The trial starts Polars' threads before the nodes are forked, and a node waits for threads that it does not have. The
watchdog cannot end a wait in native code, and the last resort counted only CPU time.

**Fix.** A node whose call goes on for as long again after it was stopped is ended like one that loops, with its stack. The run
then ends with status 3.

**A later attempt.** With Polars 2.2, a forked child can make a query only if its parent has not started the pool of threads. Making a frame from
Python's values does not start it, but `read_csv` does, also with `POLARS_MAX_THREADS=1`. We took the trial out of the host. The test's policy then ran with
status 0, but the same policy with `read_csv` at its import still ended with status 3. It would also undo an earlier fix: a table that is cached in the first call
would be read by each node, at each restart, as it is then. So that was dropped. What remains is a fresh interpreter for each node, at 37 to 54 MB of its own and
0.3 to 0.6 s of CPU time for Polars alone. Each restart would import the policy again, from files that may have changed, so it would trade a loud failure for a silent mix.

**What solved it.** [Sealed code](../sealed-code.md) took the import out of the host. Unpickling a frame does not start the pool, also with
several chunks, categories or lists (tried with 600,000 rows). So a host now seals and tries the code in a child, and only loads the copy. Its nodes each start
a pool of their own. We expected routing rules to fail still, and wrote an expected failure for that, which passed: a host plans nothing before it forks.
A sweep's parent has run the import, or is a notebook, so it spawns its workers when a seal names Polars. They need no `__main__`, so the user's script is hidden from `multiprocessing`.

**Cost.** One or two forks at a host's start, and only with own code.

**Test.** `test_a_policy_may_make_a_polars_query` in `tests/cluster/test_own_code.py`, and the two after it.
`test_a_policy_that_waits_within_c_code_ends_the_run` keeps the first fix tested.
