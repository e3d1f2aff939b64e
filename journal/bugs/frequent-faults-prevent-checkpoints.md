# Frequent faults kept `run` from saving any checkpoint

**Found by** an outside check of runs' results. With a fault every 100 ms none was saved, even at SIGTERM, and nothing said so.

**Cause.** A checkpoint was taken at the first unused time, which was nearly always a fault's. The host carried the fault out, and
then declined because an event had that time.

**Fix.** The checkpoint is a microsecond later, and the faults of its own time wait until it is saved. A resumed run loads its
nodes before it carries them out. A last checkpoint that fails is reported in `host.log`.

**Cost.** None.

**Test.** `test_a_checkpoint_is_saved_amid_faults_and_loses_none` in `tests/cluster/test_fault_commands.py`.
