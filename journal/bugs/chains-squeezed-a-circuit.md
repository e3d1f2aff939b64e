# Chains squeezed a circuit on a half-idle ring

**Found by** an outside check against forced schedulers, and by the tutorial, whose `buy` listed 42 memories for the 18 of 0.5.0.

**How it showed.** On a ring of four nodes the p99 wait was 1.2 to 1.9 s, where `greedy` had 0.1 and `calendar` 0.15 to 0.2.

**Cause.** Neighbours take timetables, whose bookings go before the opposite pair's circuit, which books nothing. It gave too little for its load, but more than the tenth below which it would book.

**Fix.** At a site that has chains too, a circuit books once it gives under half of what a booking would. Elsewhere the tenth stays, since [a light priority had booked its way out of its share](../booking-circuits-in-a-crowd.md) with more.

| | p99 waits on four seeds of the ring, ms | The tutorial's purchase |
|---|---|---|
| A tenth | 276, 269, 2,101, 1,213 | 42 |
| 0.3 | 223, 215, 871, 203 | |
| A half | 214, 296, 370, 246 | 31 |
| 0.8 | 214, 296, 370, 217 | |
| A tenth, and circuits that are up to 30% slower are chosen | 91, 76, 164, 107 | |

The last row shows that the mixture itself is the harm. We did not take it, since it gives up that much on every idle route where timetables are better.

**Cost.** With swaps of 0.5, `continental` gives 3,790 requests a second for 3,712, with 1,038 clients starved for 1,016. A tenth of it with memories of 2 s gives 1,300 for 1,363 on three seeds, and 0.5.0 gave 1,414.
These runs also have the planner's other fixes. We take this one to be the cause, and did not try it alone.

**What is left.** The waits are still up to three times those of `greedy`, and the purchase is above that of 0.5.0. A cure needs the sites at a node to choose together.

**Tests.** `test_the_default_keeps_the_rules` for `half_idle_ring`. `test_chains_and_circuits_on_one_ring_wait_no_longer_than_either_alone` is expected to fail.
