# Qubits were lost while their program followed another request

**Found by** an outside check: a program that followed two `qubit` requests in turn lost 16 of the second's 60 qubits, though all were delivered.

**How it showed.** On `demo`, with two requests of 60 pairs, the two programs were refused 56 and 57 of the second's pairs as `lease_over` in lockstep. Outside lockstep they were refused 38 and 41, and also 27 and 29 of the *first's*:
the site had held time for each pair that nobody was reading, until the application's budget was used up.

**Cause.** `follow` yields one request's events, and the other's windows close meanwhile. Any other wait does the same, such as a `receive` between two pairs.

**Fix.** A processor keeps a qubit without fading, so the site moves an unused half there in the last microsecond of its window, and any later use finds it.
The Python client asks for that with `store` when it first hears of a `qubit` request. Programs on the bare protocol get `lease_over` as before, unless they ask too.

**Other options.** We first meant the client to take the pairs that nobody was following. That would have robbed a second program of the same application. In lockstep it would also have depended on how one instant's lines were split into packets.

**What stays.** A `keep` pair has no processor to go to, so its late use is refused. Outside lockstep, unread pairs still use up the budget, so the others may be taken later, and with more decay.

**Tests.** `tests/gateway/test_stored_qubits.py`, and `test_a_program_that_follows_two_requests_in_turn_gets_all_their_qubits`.
