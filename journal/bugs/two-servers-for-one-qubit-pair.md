# The halves of a `qubit` pair were in two servers

**Found by** an outside check of the clients.

**How it showed.** Three sites in a row ran on three machines, with no fault. Bits of fidelity 1 differed in half the pairs, and the audit passed.

**Cause.** A site used the server of the first site to which it had a *route*. Routes do not pass through most sites, so two
neighbours could name different ones. Each server then made a Bell pair of its own. The audit does not see states, and the witness took no qubits.

**Fix.** The server is that of the first site that any *links* lead to, which is the same for all sites of one part of a network.
A shard also refuses a site whose server it does not have, so a map that is behind gives `qubit_lost`. That second case was found by reading.

**Cost.** A chain of sites now has one server, and loses all its qubits with that machine.

**Test.** The witness's story `qubits` draws networks, and judges the bits. `test_qubit_pairs_are_entangled_wherever_their_sites_run` runs it.
