# Two tests of clusters raced with the system

**Found by.** A run of all the tests at a load of 200 on 32 cores.

**How it showed.** The test of a leading site got no answer to `ask`, and the test of a long mirror found that no mirror had been
read.

**Cause.** The first held one machine, and had 200 ms in which the other's clock stayed within its nodes' reach. A command takes
effect at the clock, so a later one waited for the hold to end. The second deleted `disks/` while the write log still had every
write. If the appender put that log back first, no mirror was needed.

**Fix.** The first test holds both machines. The second stops the cluster once, so that the writes are in the files. Their
assertions are unchanged.

**Cost.** None.

**Test.** They are in `tests/client/test_answers_in_time.py` and `tests/cluster/test_long_mirror.py`.
