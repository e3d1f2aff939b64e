# A NetQASM node of one qubit crashed on its first pair

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. `NotAllocatedError` ended the command.

**Cause.** For such a node NetQASM writes no instruction to wait, and pairs were handed over only in those instructions.

**Fix.** Whatever needs a pair waits for it: a use of its qubit, a load of its results, or the end of the subroutine.

**Test.** `test_a_node_of_one_qubit_gets_pairs_on_one_connection_after_another`, in `tests/client`.
