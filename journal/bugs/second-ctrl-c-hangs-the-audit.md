# A second Ctrl-C left an audit and its workers hanging

**Found by.** An outside check of the operator's tools.

**How it showed.** `check` and its workers stayed until a third Ctrl-C. Once, a single Ctrl-C gave a `BrokenProcessPool` traceback.

**Cause.** The second Ctrl-C cut the pool's shutdown short. The parent then waited at its exit for workers that waited for it. And a
worker could get Ctrl-C before it had begun to ignore it.

**Fix.** `WorkerPool` starts workers with the signal blocked, and ends them when its shutdown is left in any way. `explore` had the
same pool, and uses it too.

**Cost.** None.

**Test.** `tests/test_worker_pool.py`.
