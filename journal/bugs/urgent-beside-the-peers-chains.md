# Urgent requests expired behind the chains that the peer had booked

**Found by** a tester of clients, under `sim`.

**How it showed.** With large, patient requests from both sites of `line8`, 423 of 480 urgent pairs were delivered. In some runs four expired in a row, and the site then refused the next for seconds.

**Cause.** Only the end that books an urgent request took back its patient chains and booked less far ahead. The other end went on filling the same relays' calendars.

**Fix.** An end does the same when it stores a request with a short deadline that its peer is to book. In 12 runs, 470 of 480 are now delivered, and none is refused.

**Cost.** The large requests got up to 3% fewer pairs in those runs.

**What is left.** The chains of other pairs of sites are not taken back, since those sites do not hear of the request.

**Test.** `test_urgent_requests_pass_the_patient_chains_of_both_ends` in `tests/faults/test_priorities.py`.
