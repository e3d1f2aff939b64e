# A `check` that `up` overtook reported broken promises

**Found by** an outside check of the audit.

**How it showed.** `up` started in a folder that `check` was still reading. `check` reported pairs that were never joined, and saved that
verdict in the live folder.

**Cause.** `check` looked once whether the folder was in use, and gave the lock back at once.

**Fix.** Every audit of a folder at rest shares the folder's lock until it has read and saved everything. An engine waits for that, for up
to 30 s. If an engine had the lock first, the audit starts again when the engine has meanwhile started, ended or cut a trace back.

**Cost.** A start can wait for an audit, or be refused after 30 s.

**Tests.** The last three of `tests/audit/test_unfinished_runs.py`.
