# `accept` did not give the oldest request

**Found by** an outside check of the clients. That happened to a program that connected after the requests were made.

**Cause.** History comes peer by peer, and the client took requests in the order of their arrival.

**Fix.** The client takes them in the order of their identities, which begin with the time of submission, once the answer to a
`ping` says that the history has come.

**Cost.** Without a key, `accept` waits for the history. It waits five wall seconds at most for a ledger that cannot be
reconciled, and may then miss an older request of that peer.

**Test.** `tests/client/test_staying_with_a_run.py`.
