# A run counted as finished before its files were safe

**Found by** an outside check of checkpoints, and a later tester.

**How it showed.** After a power cut during the last audit, `--resume` deleted the checkpoint and audited traces that lacked their end. One I/O error as a `run` closed also deleted the checkpoint, so the run started again.

**Cause.** `engine.json` was durable before the traces were. And a host deleted its checkpoints if it had not been interrupted, even if it had failed to write that file.

**Fix.** Both engines sync traces, ledgers and fault logs before `engine.json`, and checkpoints go only once that file says that the run is finished. `sim` also syncs `run.json` and `scenario.json`,
every new parent of a folder is synced, and so is each summary.

**Cost.** A sync of every trace at a run's end. Sweeps skip it, since they delete their folders.

**Test.** `tests/cluster/test_durable_runs.py` notes every sync and its file's size, and makes a write fail as a run closes.
