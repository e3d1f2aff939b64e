# A mirror that was slow to go through its file never counted

**Found by** an outside reading of the code, and shown in a test with a slowed server.

**Cause.** A machine waited one second for each answer of a mirror. The first answer can need a pass through the mirror's whole table, which has no
index. If that took longer, each try failed in the same way, and the machine's sites waited for a mirror for good.

**Fix.** While a mirror catches up, the wait doubles with each timeout, up to 64 s. It is one second again once the mirror has caught up.

**Cost.** A mirror's machine that stops in the middle of such a try is waited for that much longer.

**Test.** `test_a_mirror_that_is_slow_to_go_through_its_file_is_waited_for` in `tests/cluster/test_mirror.py`.
