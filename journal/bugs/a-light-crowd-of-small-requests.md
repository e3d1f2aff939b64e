# A light crowd starved if it asked for two pairs at a time

**Found by** the check of [the fix for single pairs](a-light-crowd-on-chains.md). It is only partly mended.

**Cause.** Only a request for one pair counted as light. Others entered only as trials, with their own low weight, and expired. Each expiry then lengthened the pause between trials.

**Fix.** A request for up to eight pairs can be light. It pays for its place by its pairs, and its end affects the pause as that of a single pair does.

These are the clients that got nothing in 7 s, of a crowd of 200 with priority 0.2 and deadlines of 500 ms. The total rate moved by under 4%.

| Pairs a request | 2 | 3 | 4 | 8 |
|---|---|---|---|---|
| Before, under `calendar` and `auto` | 141, 200 | 170, 200 | 180, 198 | 196, 199 |
| Only counting them as light | 0, 181 | 123, 186 | 149, 183 | 184, 195 |
| Now | 0, 0 | 13, 0 | 133, 8 | 164, 169 |

The middle row passed the one test that we had, and left the default scheduler nearly as it was.

**Cost.** Up to twice as many requests expire, since more are let in.

**Test.** `test_and_if_it_asks_for_several_pairs_at_a_time` in `tests/faults/test_starving_clients.py`. Its case of eight pairs is expected to fail.
