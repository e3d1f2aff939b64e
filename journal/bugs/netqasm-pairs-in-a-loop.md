# A loop did not wait for its pairs, and a correction hit the wrong qubit

**Found by** reading the adapter against NetQASM 2.3's source. The second round of a loop round `recv_keep` crashed. `expect_psi_plus` flips qubit 0, wherever the half is.

**Cause.** A call's array kept the last round's results, which ended the wait at once. The correction's address is a constant in NetQASM's builder.

**Fix.** Each request first clears its array, and a subclass of the builder loads the half's address.

**Test.** `test_a_loop_waits_for_each_of_its_pairs_and_corrects_the_right_qubit`, in `tests/client`.
