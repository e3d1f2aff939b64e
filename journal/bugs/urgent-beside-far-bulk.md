# An urgent client's requests expired beside bulk from the far site

**Found by.** The outside check of the fixes for shares.

**How it showed.** With 30 clients of bulk from west to east on `line8`, 13 to 16% of one closed-loop client's urgent pairs from east to west
expired. With the bulk from its own site, none did.

**Cause.** The far site declined the urgent booking and named a start, but did not hold that start as a relay does. Its own chains took the gap
before the booking came back. The traces showed three declines in a row, of 16 ms each, and a start after about 120 ms of the 175. That left no time for a second try.
We had guessed that the far site took its own chains back too late.

**Fix.** A site holds the start that it names for an urgent request's booking. It still holds none for other retries, which would pass its queue. In four runs, in both directions,
8 of 336 requests expired, and the median wait was 108 to 120 ms.

**Cost.** A little of the far site's memory time, if the booking does not come back. The bulk's rate stayed at about 1,690 pairs a second.

**Test.** `test_an_urgent_client_meets_its_deadline_beside_bulk_from_the_far_site` in `tests/faults/test_priorities.py`.
