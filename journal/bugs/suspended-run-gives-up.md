# A suspended run gave up as it woke

**Found by** an outside check of runs on several machines.

**How it showed.** After a pause of all processes for longer than `--wait`, hosts exited with status 3 though every machine was there.

**Cause.** The pause counted as waiting for the others.

**Fix.** Keepers, joining hosts, the exchange of the placement and the launcher time their waits with a clock that skips long gaps between two readings.

**Cost.** None.

**Test.** `tests/cluster/test_durable_runs.py` makes a keeper's clock jump, and then checks that it still gives up in time.
