# Clients believed a refusal without the proof

**Found by** an outside check of the clients. Whoever had a down site's port could end the Python client with `history_lost`, or
hold it for all of `reconnect_s` by saying nothing. `receiver.mjs` believed such refusals too, and never tried `forwarded/`.

**Cause.** A refused `hello` had no proof, and the client tried one address at a time.

**Fix.** The refusal of a `hello` with the right token has the proof, and any other is like no answer. The client goes on reading
the address files, and tries new addresses beside a silent one.

**Cost.** Against a site of an earlier release, a refused `hello` shows as a `ConnectionError` after `reconnect_s`.

**Test.** `tests/client/test_staying_with_a_run.py` and `tests/gateway/test_connection_order.py`.
