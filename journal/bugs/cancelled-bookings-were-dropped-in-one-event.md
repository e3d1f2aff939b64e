# Cancelling many large requests stopped the cluster for 50 seconds

**Found by** measuring a bystander's waits beside 50,000 open requests for 1,000 pairs each.

**Cause.** A request that is over leaves its bookings in the queue, and the scheduler drops them as they come to the front. Each request had about 200, and it dropped all in one event.

**Fix.** After 2,048 it lets a thirty-second of a base timeout pass. The bystander's longest wait fell to 2.6 s on a busy machine.
A quarter of a base timeout gave 2.7 s, and would have kept the site's own new requests waiting for eight times as long.

**Cost.** By reckoning, those wait for 8 simulated seconds behind ten million dead bookings. A run in which no event drops 2,048 is unchanged.

**Test.** The last in `tests/gateway/test_bounded_work.py`.
