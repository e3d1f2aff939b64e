# A light circuit got less than its share of a relay

**Found by.** A test of priorities, as an expected failure.

**How it showed.** Of three circuits with priorities 1, 2 and 4, the lightest was 15% below its share over 6 s. We had blamed the short run, but on seed 3 it was 22% below over 18 s.

**Cause.** A circuit's weight counted only admitted requests. The slowest circuit's second request was kept out for its long forecast. That halved its weight, which made it slower still.

**Fix.** Requests that wait for admission count in a circuit's weight, as they already did in a lane's.

**Cost.** None that we measured. On ten seeds of 6 s the lightest now gets 0.97 to 1.15 of its share, where one request more or less is a tenth.

**Test.** `test_circuits_to_different_peers_share_a_relay_by_priority` in `tests/planning/test_sharing_circuits.py`.
