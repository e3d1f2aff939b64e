# The launcher's tunnel ended after 20 seconds of silence

**Found by** an outside check of the clients. It was never started again.

**Cause.** It took silence for the cluster's end.

**Fix.** It ends only with `down`, or when most machines have said for 20 seconds that they have no host of this run.

**Cost.** If most machines are switched off for good, the tunnel stays until its folder is removed.

**Test.** `tests/client/test_forwarding.py`.
