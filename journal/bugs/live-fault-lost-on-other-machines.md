# A live fault was left out when a run was resumed on other machines

**Found by** an outside check of runs' results. Some or all nodes were spared.

**Cause.** Faults from after the checkpoint stayed behind in the folder of a machine that was no longer used, and a new machine
learned of them only once it ran.

**Fix.** Hosts read the live faults of the run's unused folders beside their own, and exchange them with every other host before
any node starts.

**Cost.** One more call between each two hosts when a run starts or goes back.

**Test.** `test_faults_and_heals_after_the_checkpoint_are_repeated_on_other_machines` in `tests/cluster/test_fault_commands.py`.
