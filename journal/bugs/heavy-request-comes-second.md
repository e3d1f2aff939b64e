# A heavy request that came second got no more than a light one

**Found by** an outside check of the scheduler. On two hops, priority 100 got 3,490 pairs beside 3,434 for priority 1, and beside 1,000 priorities of 1 and 3 shared evenly.

**Cause.** Priorities act only in a site's queue, so a lane must hold chains back there. It may have a number of chains in the calendars that is its claim divided by
the relay's usual priority. That usual priority rises slowly on purpose, and under an even mix stays near the light one. So the lane's limit was far above
its requests' windows, nothing waited in the queue, and the mix stayed even.

**Fix.** A lane divides by at least half of its own mean priority.

**Cost.** None that we measured.

**Test.** `tests/faults/test_far_priorities.py`.

**Not chosen.** Letting the usual priority rise freely mends the same cases. But the limit is there so that a few heavy chains do not make other sites hold back. Beside four
clients of priority 1,000 at a relay, 150 light ones got 339 pairs without it, and 1,322 with it. A quarter of the lane's mean priority was too little: 1 to 1,000 became 132 to 3,299.
