# A joint state lacked most of its decay

**Found by** an outside check of programs.

**How it showed.** `peek_state` on one half of a stored Bell pair showed the decay of that half alone, so fidelities from it were too high.

**Cause.** A site draws a qubit's errors of storage when the qubit is next used, and `peek_state` used only the one that it named.

**Fix.** It first draws the errors of all the site's qubits, since only the qubit server knows which are joined.

**Test.** `test_a_joint_state_shows_the_decay_of_all_its_qubits` in `tests/gateway/test_processors.py`.
