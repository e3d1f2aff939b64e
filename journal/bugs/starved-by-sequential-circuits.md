# Under `greedy`, sequential circuits left some clients without a pair

**Found by.** A test of `crowd300`, once pairs were confirmed by default.

**How it showed.** On 16 seeds, 7 of 300 clients got nothing in 2 s on average, and up to 13. None expired.

**Cause.** A circuit counted as one request, however many waited. A long sequential circuit gives next to nothing on an even share of memories.

**Fix.** Its weight grows with the fourth power of its oldest wait, up to the sum of its requests' priorities. So it never has more than they are due. The mean is now 0.6, and 10 of the 16 seeds have none.

**Cost.** The rate fell from 459 to 435 pairs a second.

**What failed.** Weights by the root of the clients starved 20 to 28, longer circuits for old requests up to 33, and admitting everybody up to 17. Growth with no
limit starved none on 21 of 24 seeds. We left it out, because one slow client could then take a whole relay from a large request.

**What is left.** Up to three clients' turns come just after the 2 s, on some seeds.

**Test.** `test_circuits_starve_none_of_300_clients`, and the two on sequential circuits in `tests/faults/test_starving_clients.py`.
