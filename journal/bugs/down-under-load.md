# `down` under a client's load left a request half accepted

**Found by** an outside check of the clients. About one `down` in ten ended with a broken promise.

**Cause.** Sites refused new requests only 20 base timeouts into the drain, but a drain can be over sooner. A request that came
after a site had said that it was settled was cut off.

**Fix.** A site refuses new requests from the drain's first turn on, before it answers whether it is settled.

**Cost.** Requests that wait for admission are refused at `down`, where they had up to 20 base timeouts more.

**Test.** `test_no_request_is_taken_once_the_drain_is_over` in `tests/cluster/test_staying_alive.py`.
