# Two circuits that purify halved a relay, and neither gave a pair

**Found by** the explorer, in case 7049648.

**How it showed.** Under `greedy`, two requests that needed three rounds of purification on poor links both expired.

**Cause.** Each was planned with all 16 memories of their common relay, because its halves fade too soon with fewer. A circuit that books gets so many. Those that book nothing got eight each.

**Fix.** A table names the fewest memories with which its rehearsal worked. A node gives the circuit so many or none, so such circuits take turns, and the oldest request comes first.

**Cost.** The younger request waits. The table has one more field, which may be left out.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`.
