# The Python client moved to another cluster

**Found by** an outside check of the clients. While its site restarted, it attached to a cluster in a sibling folder named
`host-b`. After `chdir` it could not reconnect, or reached the new directory's cluster.

**Cause.** Every sibling `host-*` counted as a host of the same run, and a relative folder was resolved at each reconnect.

**Fix.** A sibling counts only if it is `host-RANK` and has the same run's identity. The folder is made absolute once. The welcome
names the run, and a client that finds another run in its own folder raises `history_lost`.

**Cost.** A program that outlives its run must connect again.

**Test.** `tests/client/test_staying_with_a_run.py`.
