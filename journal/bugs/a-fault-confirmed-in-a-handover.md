# A fault was confirmed during a handover, and never fired

An outside check of the operator's tools gave short kills and wipes during a rolling restart. Some commands exited with status 0, and their faults were in no log.

**Cause.** A shard drops a fault that was over before it started, but `taken_hold` lists every fault whose time has passed.

**Fix.** A shard names those faults as `missed`, and the command then exits with status 3. The cost is that it also does so if the old shard fired the fault just before it ended. Firing it late was not tried: an heir lacks the old shard's log, so it could fire it twice.

**Test.** `test_a_fault_is_confirmed_only_if_its_shard_was_there_for_it` in `tests/cluster/test_true_status.py`.
