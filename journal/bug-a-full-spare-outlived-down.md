# A spare with a full disk fell silent, and outlived `down`

**Found by.** An outside check of the fix for spares with sick disks.

**How it showed.** After 10 s the cluster had a voter less. `down` exited with status 0, and left that host running.

**Cause.** That fix counted the time for which a spare's disk had ailed, whether or not anybody waited for it.

**Fix.** A full disk counts only while some host is starting.

**What is left.** A spare that has fallen silent, as on a failing disk, misses `down` like any silent host. End it with SIGTERM.

**Cost.** None.

**Test.** The last in `tests/cluster/test_surviving_a_takeover.py`.
