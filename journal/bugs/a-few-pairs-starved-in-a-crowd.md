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

`continental` is unchanged, at 29,660 requests a second and a p99 wait of 760 ms.

**What is left.** After unrelated changes to the planner and the links, the same seed starved 2 clients, and another seed 1 where it had starved 64. Each asks for 16 measured pairs, and is served by circuits, which no lane holds.
One's circuits were declined for 7.6 s, by relays that chains kept full. The other, on 22 hops, got 14 pairs and then none for 6 s. We did not find out whether that was its pause or the lack of a gap.

| Attempt | Starved on seeds 21, 5 and 9 |
|---|---|
| The fix above | 2, 1, not run |
| An overdue lane may keep eight chains in the calendars | 4, 3, not run |
| That, and a small overdue lane is charged a quarter | 2, not run, not run |
| Chains take over when no circuit has run for 40 base timeouts | 0, 1, 1 |

We tried the middle two before we knew that these clients had circuits. The last is the commit "Try handing a circuit's pairs to chains when it finds no gap". It served the first client on every seed, and not the second.
On a line of eight crowded relays it raised the longest wait from 6.3 to 7.0 s, and we found no small network on which it helps. So we took it back.

**Later.** Since [the choice](../choosing-for-batches.md) asks more of a circuit where many routes share a node, no client starves on seeds 21, 5 and 9. The longest waits are 6.5, 5.5 and 6.0 s.
That keeps most such routes on chains. It does not explain why the second client's circuit waited.

**Test.** The last two in `tests/faults/test_starving_clients.py`.
