# Clients of long routes went unserved under tenfold overload

**Found by.** The overload benchmark, and then a test.

**How it showed.** With requests for 10 pairs in 500 ms, 165 of 600 clients got nothing in 20 s, though the network delivered nine requests for each.

**Cause.** Short routes kept the relays full, so the long routes' trials often expired. Their ledgers then paused for up to eight deadlines, and let in one
request in two seconds for 60 clients. A client whose one request expired also went to the back.

**Fix.** A client that has been kept out for 100 base timeouts enters whatever the pause. One to three such requests may be open in a ledger, by how the last ones fared.
If one expires, its client keeps nine tenths of its seniority.

| Pairs, deadline, seed | Starved | Expired | Pairs a second |
|---|---|---|---|
| 10, 500 ms, 1 | 0, from 122 | 3.8%, from 2.2% | 2,590, from 2,818 |
| 10, 500 ms, 2 | 0, from 145 | 2.8%, from 1.1% | 3,026, from 3,266 |
| 10, 350 ms, 1 | 3, from 191 | 5.5%, from 1.1% | 2,784, from 3,383 |
| 1, 300 ms, 1 | 3, from 31 | 3.2%, from 3.1% | 3,264, from 3,253 |

The earlier figures are of the same code with this rule turned off. The table shows the cost too.

**What failed.** With two places for any request, 74 to 90% of those for 100 pairs expired, and 18% of those for 10 pairs in 200 ms. So only requests count that are
small for their route and have time to spare. With no place left after a few expiries, one ledger stayed shut. After 60 base timeouts, 4.5% expired.

**What is left.** Those larger and tighter requests still starve. With 100 pairs the network delivers about 560 requests in 20 s, for 600 clients.

**Test.** The first two in `tests/faults/test_starving_clients.py`.
