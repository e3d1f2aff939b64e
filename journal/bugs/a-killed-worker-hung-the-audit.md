# A killed worker hung the audit

**Found by** an outside check of the system's limits.

**How it showed.** After SIGKILL to one worker of the audit, the command waited for ever and ignored SIGTERM. In a live round, no trace was ever dropped again.

**Cause.** Python's `ProcessPoolExecutor` ends the other workers with SIGTERM, and waits for them. Ours had inherited the run's handling of that signal, and stayed.
A worker that is killed while it sends a result hangs the executor in another way: the parent holds the pipe's writing end too, and so waits for the rest for ever. Our first plan, to give workers the default for SIGTERM, would have missed that.

**Fix.** When any worker ends, `WorkerPool` tells all others to, and the parent closes its own writing end. The last audit then begins again with half as many workers, since want of memory is the usual cause.
A round that fails is due again after a rest; before, its records counted as audited until as many more had come. A `run` on one machine starts its last audit once more if that process itself is killed.

**What the wait for room then broke.** An outside check of these fixes stopped one worker with SIGSTOP. The round never ended, and time now waited for it for good. A host continues only its own children, so the pool now continues its workers every five seconds.

**Test.** `tests/test_worker_pool.py` and `tests/audit/test_killed_audits.py`.
