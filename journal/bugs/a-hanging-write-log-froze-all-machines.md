# One hanging write log froze all machines

**Found by.** An outside check of the council and the copies.

**How it showed.** Syncs of one machine's `disks/log-*` hung, while its other files worked. Simulated time stood still everywhere, and nobody was taken over.

**Cause.** A shard counted as stuck after an error, or if a probe of some other file hung. Neither happened.

**Fix.** The log is judged by its progress. A shard is stuck once writes have waited 10 wall seconds for its own log, whether a sync hangs or the mover frees no lap.
A holder likewise counts as ailing once its own log has kept every batch waiting for that long.

**Cost.** A machine whose log is merely that slow is taken over too.

**Tests.** `test_an_owner_reports_that_its_own_log_hangs` and `test_a_holder_reports_that_its_log_hangs`.
