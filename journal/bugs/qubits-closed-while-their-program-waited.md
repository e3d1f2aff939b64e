# Qubits are lost while their program follows another request

**Found by** an outside check: a program that followed two `qubit` requests in turn lost 16 of the second's 60 qubits, though all were delivered.

**How it showed.** On `demo`, with two requests of 60 pairs, the two programs were refused 56 and 57 of the second's pairs as `lease_over` in lockstep. Outside lockstep they were refused 38 and 41, and also 27 and 29 of the *first's*:
the site had held time for each pair that nobody was reading, until the application's budget was used up.

**Cause.** `follow` yields one request's events, and the other's windows close meanwhile. Any other wait does the same, such as a `receive` between two pairs.

**It is still open.** The late use is refused, and a program avoids that by reading `events`.

**A fix that we took back.** A processor keeps a qubit without fading. So after a command `store`, which the Python client sent, the site moved an unused half there in the last microsecond of its window, and any later use found it.
The two programs then lost nothing. But an outside check put a bare client at the far end. That end was told `lease_over`, and the near end then used the pair, with a stated fidelity of 1 and a random bit, in 12 of 12 pairs and with no fault.
The same happened if the far program had left, or had never come. Our tests had missed it because they gave `store` to both ends or to neither.

The mistake was that one end prolonged a lease alone. A use is safe only because the other end has promised to keep its half until the lease ends, whatever it hears or misses. Nobody had promised anything for the time after that.

**Other options.** We reasoned about these, and built none.

| Option | Why not |
|---|---|
| Every site stores every `qubit` half, whatever its clients say. | It mends the mix of clients only. A site that restarts, or that never hears that the pair has opened, has no half, and the other end cannot know. |
| The qubit server refuses a late use if the other half is gone. | A site would learn at once what has happened beyond a partition, which no real one can. The server also hears of a site's crash only after it. |
| The client takes the pairs that nobody is following. | The program would still get the pair after the far end's `lease_over`. It would also rob a second program of the same application, and in lockstep depend on how one instant's lines were split into packets. |
| The ends agree on a second, longer lease in their processors. | This would be sound, but it needs new messages, and halves that outlast their site's restart. It still ends at a fixed time, as a larger `hold_ms` does today. |

**Tests.** In `tests/client/test_quantum_programs.py`, `test_a_program_that_follows_two_requests_in_turn_gets_all_their_qubits` is expected to fail. Any fix must also pass `test_a_qubit_pair_cannot_be_used_once_its_other_half_is_discarded`, which `store` failed.
