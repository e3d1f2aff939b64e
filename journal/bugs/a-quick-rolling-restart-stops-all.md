# A quick rolling restart stops the whole cluster

**Found by.** An outside check of the clients' record under load.

**How it showed.** With two machines that have nodes and a spare, SIGTERM to the second just after the first had exited made all
three audit and stop. No data was lost.

**Cause.** The first host's last heartbeat says that it is leaving, and counts for 2 s more, though that host had left alone.

**Fix.** None has been tried.

**Test.** The second in `tests/cluster/test_limits_of_spares.py`, which is expected to fail.
