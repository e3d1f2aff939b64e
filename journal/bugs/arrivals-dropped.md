# Arrivals that found no room were dropped in silence

**Found by** a review of the manual's exceptions. The manual said that they "wait for room, until the row's end".

**How it showed.** A site with 1,000 arrivals a second was down for the last 3 s of a run. The summary had 1,200 requests where 2,964 had arrived, so every share in it was too good.

**Cause.** Each open arrival needs a slot. A row that was still waiting for one at its end was never woken, so that the run could drain.

**Fix.** After the row's end, the last free slot serves for refusing the rest as `overloaded`. Each is recorded and counted, and a crash between the two records is handled like any other.

**Cost.** Each such refusal takes an identity, and so a simulated microsecond of the drain.

**Not chosen.** Submitting them all could take many deadlines, which is longer than a drain is allowed.

**Test.** `test_arrivals_that_find_no_room_after_their_rows_end_are_refused_and_counted` in `tests/faults/test_rates.py`.
