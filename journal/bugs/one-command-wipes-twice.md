# One `fault wipe` wiped a site twice

**Found by** an outside check of the operator's tools. The first host's disk stalled for 7 s while it saved the fault.

**Cause.** The command took a timeout for a refusal, and went to the next host. Each host gave it a number of its own.

**Fix.** A host that cannot take a command says so. Once a host may have a fault or a heal, it goes to no other. The host passes
it on to the others before it answers.

**Cost.** If the host is lost just then, the command exits with status 3 and the operator must look at `status`.

**Test.** `test_a_command_whose_answer_is_lost_goes_to_no_other_host` in `tests/cluster/test_fault_commands.py`.

An identity for each command was the first idea. Two hosts would still have stamped it with two times.
