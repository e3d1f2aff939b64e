# `follow` yielded nothing on a new connection

**Found by** an outside check of the clients. It ended at once for a delivered request.

**Cause.** The client took a request that it had not heard of yet for one whose events had all been taken.

**Fix.** In that case it asks the site, which introduces the request before it answers if any of its events are still to come.

**Cost.** One round trip.

**Test.** `tests/client/test_staying_with_a_run.py`.
