# Urgent requests all expired beside many large ones

**Found by.** An outside check of the clients.

**How it showed.** Beside 30 large, patient requests between two sites, none of 40 urgent single pairs was delivered.

**Cause.** A lane keeps chains waiting in the relays' calendars in proportion to its claim, which has no limit. While urgent requests
were about, that was only halved. Here it still left 128 ms of bookings before a request that had 160 ms.

**Fix.** While urgent requests are about, a lane's waiting chains take a quarter of their deadline at most.

**Cost.** In that case the large requests got 3.0 pairs a millisecond, in place of 3.1. A lane at this limit has less than its share of
a relay that other sites use too.

**What was left.** The first one or two urgent requests after a calm met the long calendars. [That is mended too](first-urgent-request.md).

**Test.** `tests/gateway/test_urgent_beside_bulk.py`.

**Is it worse than at df732b1?** A test with twelve urgent requests began to fail after that release, which suggested so. We ran one urgent client beside 30 large requests on six relays, for 6 s on each of 30 seeds.
At df732b1, 49 of 1,553 requests missed their 160 ms, and now 44 of 1,548 do. The median wait is 96 ms under both. So the misses are old, and that test had been lucky. They are not mended.
