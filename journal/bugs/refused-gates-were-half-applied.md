# A refused list of gates was half applied, and its later qubits lost their decay

**Found by** an outside check of the clients. After a refusal as `too_many_qubits`, none of 100 fully decayed qubits gave a 1.

**Cause.** The qubit server stopped at the gate that was too large. The site had already counted the errors of all later qubits as applied.

**Fix.** A first step checks that all of the command's joins fit, and a gate itself never fails. After a refusal the site takes back what it had counted.
The same mistake was in two more places. `apply_all` sends a long list as several commands, so it now has the site check all its qubits and joins first.
And a `teleport` was refused after it had used its pair up, if the far half was in a state of 16 qubits. It may now join a seventeenth, which it measures at once.

**Cost.** One more round trip for a list of over 256 gates. Another task or site that changes the state in the midst of such a list can still have its rest refused.

**Tests.** `test_gates_that_are_refused_have_done_nothing` and the next in `tests/gateway/test_processors.py`, and one in `tests/client/test_long_history.py`.
