# The first urgent request after a calm expired beside large ones

**Found by.** The developer who mended [the later ones](urgent-beside-bulk.md), and left this.

**How it showed.** Beside 30 large, patient requests, the first urgent pair with 160 ms to spare expired.

**Cause.** The patient chains that were booked before it stayed in the relays' calendars, for longer than its deadline.

**Fix.** When the first urgent request comes, or one with under half the last one's time, the site aborts its patient chains that wait in the
calendars. They keep their turns, and are booked again after it. Links keep their order, so the aborts arrive first.

**What failed.** We first took back only what lay beyond a quarter of the deadline. The request was then still 20 ms slower than later ones, and
one failed try made it expire in 2 of 12 runs. With all taken back it is as quick as they are, or quicker.

**Cost.** One abort and one more booking for each waiting chain, about once in 40 base timeouts at most. Other sites' chains are not taken back.

**Test.** `tests/gateway/test_urgent_beside_bulk.py`, which no longer excuses the first two.
