# An interrupted `run_cluster` left its cluster running

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** After SIGINT to the Python process alone it raised at once, and 14 processes ran on.

**Cause.** `subprocess.run` kills its child on any exception, and a host outlives a killed launcher by design.

**Fix.** It sends SIGTERM, which saves a checkpoint, stops and audits, and waits for that before it raises.

**Cost.** The interruption takes as long as the stop does.

**Test.** `tests/workflow/test_interrupted_api.py`.
