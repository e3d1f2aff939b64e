# A NetQASM party's second connection crashed

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. It failed with "Shared memory already exists".

**Cause.** NetQASM reuses the application's number, and its executor leaves the old memory registered.

**Fix.** The adapter takes the entry out when a connection closes.

**Test.** `test_a_node_of_one_qubit_gets_pairs_on_one_connection_after_another`, in `tests/client`.
