# Running NetQASM applications

NetQASM's list of simulators is closed, so the launcher chooses `debug` and replaces four names in `netqasm.sdk.external`. Its own executor does the classical instructions.

**Each party drives its own event loop**, only while it waits for its site. Pairs must be taken when they open, even while the application waits for a message, so some task always waits for events.
With the blocking client, that task would count as the program's waiting, and time would run while the application computes. Now its code takes no simulated time.

**Sockets go through `send`**, and not through NetQASM's sockets between threads, so a correction takes the route's delay while its qubit decays.

**A request's key carries both socket numbers and the far end's basis.** `recv_measure` names no basis, and a separate message could come after the pair.

**`get_qubit_state` needed `peek`.** Four examples give their answer that way. It shows one of the site's own qubits, given the errors drawn in this run.

Of the 19 examples of version 2.3.0, 18 run unchanged on `demo`. The other, `qne_apps/dist_cnot`, calls a method of `None` unless the simulator is NetSquid.
`tests/client/test_netqasm.py` checks the answers of five, and the error rate of BB84 over noisy links.

## Since 0.5.0

The parties are threads of one process, so they now share one account of each pair and message (`company.py`). A key carries no terms, and a message crosses the network as a number, which gives it the route's delay. Subroutines are run as objects, and not as bytes. The files `bugs/netqasm-*.md` have the reasons.

`test_random_bases.py` checked a private draw through a mock. `test_a_run_repeats_from_its_seed` and `test_a_remote_state_is_prepared_in_the_basis_that_is_reported` replace it, on a real cluster.
