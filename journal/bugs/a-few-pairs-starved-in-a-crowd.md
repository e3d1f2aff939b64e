# Requests for a few pairs starved in a crowd

**How it showed.** A model drew 120 sites and 5,000 clients on a real map of European fibres, with uneven hardware. In seven measured seconds, 70 clients got nothing.

**Cause.** We expected crowded pairs of sites to get too little, and looked at how lanes share a site. But all 70 had the busiest site at one end, and all asked for 4 or 16 pairs. No client of a single pair starved.
Their lanes were not short of pairs: the worst gave 140 a second, which serves each of its 355 clients once in about four seconds. A lane shares its pairs evenly among the open requests, so a request for 16 pairs
needs 16 rounds, while its neighbours are served and ask again. The rule for long waits goes by a share of the deadline, which was 30 s, and only moves a lane among the others.

**Fix.** Every four base timeouts, a busy lane looks for requests of at most 32 pairs that were submitted over 60 base timeouts ago. Their pairs go first, oldest request first.
Requests for one pair are promoted too, or the larger ones would take nearly all of such a lane. Only the highest priority that waits is promoted, and the lanes' shares stay as they were.

| Overdue after | Starved | Longest wait, s | Waits over 5 s | p99 wait, s | Requests a second | Pairs a second |
|---|---|---|---|---|---|---|
| Never | 70 | 9.6 | 226 | 2.04 | 18,649 | 24,413 |
| **60 base timeouts** | 0 | 6.0 | 30 | 2.48 | 18,511 | 24,379 |
| 40 base timeouts | 0 | 7.6 | 16 | 2.51 | 18,504 | 24,443 |

These are of one seed. The cost is in the p99 wait: the single pairs of those lanes now wait for the larger requests.

We first thought of giving a small request shorter turns when it joins a slow lane, which needs no review. But all clients start at once, before any lane is known to be slow, and it was their first requests that starved.

**Test.** The last two in `tests/faults/test_starving_clients.py`.
