# A busy program closed the connections of another in its application

**Found by** an outside check of teams. Beside a few thousand commands a second, a program's next `submit` closed its connection, and its qubits were lost.

**Cause.** A forwarded connection may have been left by its client, so it is closed if a later one has named the same request. It kept 4,096 names between two pings, and past that counted every request as named.

**Fix.** Each 4,096 names are folded into four bytes each, up to 262,144 names, which take 1 MiB. A false match only makes a client call again, and by reckoning comes once in 4,000 commands with a full table. Past that limit the old rule holds.
The first limit, 65,536, was too low: on quiet cores a site answered 32,000 commands a second, and an idle client's two pings can be 4 s apart.

**Test.** `test_and_thousands_between_two_pings_unless_one_is_its_own` in `tests/gateway/test_connection_order.py`, and the test after it.
