# Deadlines were refused for good that many requests would have met

**Found by** the project's own measurements, in [Admitting a deadline by the usual time](../admitting-by-the-usual-time.md).

**Cause.** One time served as both the figure that a refusal names and the limit below which it refuses. That was the time that about half of all requests need.

**Fix.** The refusal still names the usual time. It is given only if the second quickest of 24 rehearsed first pairs would be late, with messages that have a third of the longest jitter.

On drawn networks, 40 lone requests each asked for less than the named time. All of these were refused before.

| Networks | Share of the named time | Now accepted | Served of 40 there: least, median, most |
|---|---|---|---|
| 36 with purification | 0.97 | 22 | 1, 13, 27 |
| The same | 0.9 | 19 | 1, 9, 26 |
| 24 with jitter | 0.97 | 11 | 2, 9, 15 |

With a quarter of the longest jitter, 15 were accepted, and three of those served nobody.

**Cost.** More requests are accepted that then expire. With `commit = "auto"`, such a request may get a slim chance of a `confirmed` pair, where it used to get a `leased` one.

**What is left.** No limit can be true for every request, since the next one may be luckier. A deadline that needs lucky tries is still accepted, however seldom it is met.
One route accepts 1.03 times the named time and gives no pair. Its trace suggests why: the sequencer leases one half for the one pair that is wanted, and the relay gives up one half as too old. The rehearsal leases every half.
On a slowed link a request keeps its grade, so `confirmed` pairs wait while only `leased` ones would fit. We did not try to change that.

**Test.** `test_a_deadline_that_purification_often_meets_is_not_refused` in `tests/planning/test_accepted_requests.py`.
