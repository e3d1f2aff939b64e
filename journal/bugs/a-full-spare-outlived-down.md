# A spare with a full disk fell silent, and outlived `down`

**Found by.** An outside check of the fix for spares with sick disks.

**How it showed.** After 10 s the cluster had a voter less. `down` exited with status 0, and left that host running.

**Cause.** That fix counted the time for which a spare's disk had ailed, whether or not anybody waited for it.

**Fix.** A full disk counts only while some host is starting.

**What is left.** A spare that has fallen silent, as on a failing disk, misses `down` like any silent host. End it with SIGTERM.
`test_a_spare_that_has_fallen_silent_ends_with_the_others` is expected to fail. A spare that the others heard in the last 15 s still gets the summary, and ends.

**Cost.** None.

**Test.** `test_a_spare_with_a_full_disk_holds_nobody_up_and_so_ends_with_the_others` in `tests/cluster/test_surviving_a_takeover.py`.
