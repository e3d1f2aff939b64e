# `down` gave a traceback for a cluster that 0.1.0 had started

**Found by** an outside check of the operator's tools.

**How it showed.** The cluster went down, but the command failed as it read the summary.

**Cause.** That release's summary lacks figures that today's has.

**Fix.** `down` saves such a summary as it is, and gives its verdict and status.

**Cost.** None.

**Test.** `tests/cluster/test_durable_runs.py` gives it a summary that the release stored.
