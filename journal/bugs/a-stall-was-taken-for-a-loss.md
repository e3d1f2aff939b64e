# A stall of a second or two was taken for the loss of a machine

**Found by** stopping all the processes of a test together, for 0.1 to 2 s at random moments, as a busy virtual machine does.
The test that one lockstep program sees the same at any speed then failed in 3 of 11 runs. Comparing the runs' traces showed two causes, and reading found a third.
In each, a right to serve, which lasts 1.5 s, had lapsed and was about to be renewed.

| What went wrong | Fix |
|---|---|
| A site without the right stopped waiting for its programs in lockstep. One `take` came 8.75 simulated ms late, and nobody was told. | Time stands still until the right is back, at no cost to the program's budget. |
| A call to the qubit server ended as soon as either machine's right lapsed, which lost all of the site's qubits. | Both ends wait for the right. |
| The only host of a cluster found its own last report too old. It declared itself away, logged that the other machines had gone on, and restarted every node. | A leader never counts its own life as lapsed. |

The waits end after 20 s, since a machine that is cut off must still take faults and stop. Its lockstep connections are then closed.

The last fix is safe because `lapsed` only ever allows others to go on without a host. On several machines, a leader that has stalled usually loses its quorum first,
and silence then counts from the next election. A single host is its own quorum, so nothing covered for it.

The tests are in `tests/client/test_lockstep.py` and `tests/client/test_quantum_programs.py`.
