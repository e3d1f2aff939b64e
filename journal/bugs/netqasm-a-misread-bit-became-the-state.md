# A misread bit became the qubit's state

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. Five readings in place were wrong in 10, 18, 24, 30 and 34% of rounds, where each should be wrong in 10%.

**Cause.** A site could only measure a qubit away, so the adapter made a new one from the reported bit, at its next use. So it did not decay meanwhile either.

**Fix.** `measure` takes `keep`, and the qubit server leaves the qubit in the state of its true bit. No client could do that alone, since it never learns the true bit. A measurement in another basis leaves that basis's state.

**Test.** `test_a_misread_bit_leaves_the_qubit_as_it_was_found`, `test_a_qubit_decays_after_it_was_measured_in_place`, in `tests/client`.
