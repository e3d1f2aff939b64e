# One server for the states of all qubits

## The problem

A half is two hidden bits at its node. That is exact for X, Y and Z, but no local bits can break a Bell inequality, so CHSH, teleporting any state and distillation could not be written.

## The design

One process holds noiseless state vectors. The first `take` of a pair makes |00> + |11>, and each site applies the Pauli gate that its own hidden bits and correction name. The bits that both
have cancel, and the simulator's true error is left. So the network's noise is still modelled once, and the main job is untouched. Sites draw the processor's errors and the chance of each
measurement from the seed, which leaves the server with no clock and no noise model.

## Choices

These were reasoned through, and only the winners were built.

- **A new server must never give a fresh half.** If one end took its half from a dead server, the other's would be unrelated, with no sign of it.
  - *Name the server in the request.* One crash would then ruin every later pair of a long request.
  - *Have both sites vouch for the pair.* The second site may not have connected yet, and connecting all at the start costs every cluster a process.
  - *Ask the census how far time has got.* Its heartbeats can be 0.1 s old, which is too old just after a crash.
  - *Chosen:* the shard passes every step on, so it knows the highest pair identity that any of its servers has seen. A new shard uses the time before which its own sites may not serve.
- **Qubits belong to a connection.** An operation whose answer is lost then needs no repeating, since its qubits are gone, and a dead program leaks nothing.
- **Sites reach the server through its shard's control port**, on one machine too. That costs a hop, but there is one path, with the run's key and the map's view of takeovers.
- **A lost qubit is left in its vector**, and measured only when room is needed. Measuring it at once gives the same statistics, but the other site's bits would then depend on wall time.
- **`take` is recorded as a teleportation with no basis**, so the auditor checks its lease and its memory with no new rule.
- **Messages are streams, as in TCP.** With bare datagrams, one lost correction would shift all later ones onto the wrong qubits. In the ledger, each would cost two writes and stay for good.
  A stream ends with either site's incarnation, and the reader is told where.

## How it is checked

`tests/client/test_quantum_programs.py` runs five protocols over Werner pairs against their closed forms. It also teleports random states without noise while the server, the sites and the relay are killed,
where one wrong bit fails it.

## Under crashes

Three sites round one relay, with links of fidelity 0.94, ran three protocols for 150 wall seconds. Meanwhile the server was killed 13 times, a site 22 times and the relay 9 times.
849 rounds were refused as `qubit_lost`. The others agree with the density matrices to within one standard error. Each figure is a mean of ±1.

| | Rounds | Measured | Theory |
|---|---|---|---|
| Remote CNOT | 5,259 | 0.8464 | 0.8464 |
| Distillation's check | 2,712 | 0.7257 | 0.7164 |
| The distilled pair, in Z | 2,340 | 0.9838 | 0.9863 |
| GHZ, in X | 5,339 | 0.7071 | 0.7164 |
