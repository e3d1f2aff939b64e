# A power cut erased the log of faults

**Found by** an outside check of the operator's tools. A kill that was in force then fired again, in full.

**Cause.** Only wipes, rollbacks and faults with `when` synced the log.

**Fix.** The host syncs the log after every batch of events, before time goes on and before a command is told that its fault has
taken hold.

**Cost.** Two syncs for each time at which some fault begins or ends.

**Test.** `test_a_fault_is_durable_in_the_log_when_the_command_returns` in `tests/cluster/test_fault_commands.py`.
