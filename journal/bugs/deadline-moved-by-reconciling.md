# A request that waited for its ledger got a later deadline

**Found by** an outside check of the clients. A request with a deadline of 200 ms was delivered after three seconds.

**Cause.** The request's identity, from whose stamp the deadline runs, was taken when the command was last tried. That was also so
for a submit that waited behind another with its key.

**Fix.** The identity is taken when the command is read, and waits with it.

**Cost.** None.

**Test.** `tests/gateway/test_history.py`, and `tests/gateway/test_connection_order.py` for the copies, which a tester of the core found.
