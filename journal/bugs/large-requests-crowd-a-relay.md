# Large requests take far more than their share of a relay from single pairs

**Found by.** A developer, on drawn mixes of three rows of clients. It is open, and older than the fixes that were being checked.

**How it shows.** Ten clients of 100 pairs at priority 5 share three relays with 200 clients of single pairs at priority 1 and a 500 ms deadline. The latter are due four fifths of the pairs, and got
a fiftieth of that. A light crowd between the same two sites as the large requests got 0.04 to 0.2 of its share. Light requests for 200 pairs got up to 34 times their share beside such a crowd and small heavy requests.

**Cause.** A lane keeps chains waiting in the relays' calendars in proportion to its claim, which counts each request's priority once for every chain that it may have at once.
Calendars serve in the order of booking. They also grow so long that a single pair with a few failed tries misses its deadline, and admission then keeps its like out.

**What was tried.** Where priorities differ, we counted each request once. The shares became far better: those two figures rose to 0.8, and expiries fell.
But a few large requests could then no longer fill a route. The tests in `tests/faults/test_far_priorities.py` got 1,860 to 2,650 pairs where they need 3,000, and priorities of 1, 2 and 4 in
both directions got 0.8, 3.1 and 3.1. So it was dropped. A floor of 2 to 8 chains, by the requests' size, won back some of the rate on the drawn mixes, and was not run against those tests.
A floor of one whole request's claim is the next thing to try.

**Test.** `test_a_crowd_gets_half_its_share_of_a_relay_beside_large_requests` in `tests/faults/test_priorities.py` is an expected failure.
