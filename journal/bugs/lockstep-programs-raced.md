# Two lockstep programs at one site got other bits on every run

**Found by.** An outside check of the clients.

**How it showed.** With one seed, and both beginning with the same `sleep_until`, their qubits' bits differed in every run, and now and then their pairs.

**Cause.** The site carried out the commands of one simulated moment in the order of their arrival, and they share a generator, the identities and the ledger.

**Fix.** From its first `sleep` on, a program waits for its place (`gateway/lockstep.py`). Applications go by name. Programs of one application go a command at a time, by a digest of all that each has asked.
A generator for each application would have fixed only the bits. A program pays nothing while it waits for another.

**Cost.** Programs at one site no longer compute side by side, and one thread cannot drive two of them. Two programs of one application that have asked exactly the same cannot be told apart, so they may swap results.

**Test.** `tests/gateway/test_lockstep_order.py`.
