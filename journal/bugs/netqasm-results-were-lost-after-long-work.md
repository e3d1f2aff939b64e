# Long work at the end lost a NetQASM application's results

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. Both parties returned, and the command ended with `out_of_time` and no output.

**Cause.** A party said goodbye over the lockstep connection, which the budget had ended.

**Fix.** Parties learn of each other's end within the process. After `out_of_time` a party connects again outside lockstep, for messages and for bits that are on their way. Qubits and new requests stay refused, since their results would depend on wall time. Every fiftieth step sleeps for a microsecond, or a long local circuit would use the budget up. Parties that all wait for each other now get an error, where they hung.

**Test.** `test_results_and_messages_outlast_the_budget`, in `tests/client`.
