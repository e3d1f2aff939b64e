# An infinite term became the default

**Found by** an outside check of the clients. `hold_ms=inf` and `min_fidelity=nan` were accepted by the Python client.

**Cause.** JSON has no such numbers, so they were sent as null, which asks for the default.

**Fix.** The client refuses them as `bad_command`.

**Cost.** None.

**Test.** `tests/client/test_staying_with_a_run.py`.
