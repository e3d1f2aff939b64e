# Exact shares, and nobody starved

This follows [Sharing memory time](sharing.md). The rules are in [Scheduling](../docs/scheduling.md#sharing). All figures are from audited `sim` runs,
with one seed unless a range is given.

## Shares while other requests come and go

The outside check saw two endless requests of priority 0.5 and 1.5 split 1,000 pairs as 542 to 468, and as 60 to 941. In `sim`, with such
requests, two restarts and 600 small ones of all priorities, the ratio in a run of 1,000 pairs fell from 3 to 2.2 under `greedy`.

One clock served a lane's chains and all its circuits, and moved back and forth with the verdicts. A light pair's turn lies far ahead. If it was
served in a lull, or by another circuit's queue, it threw the clock. Requests that took a turn just then were thrown with it, and others were not.

| Option | Result |
|---|---|
| A request reads the clock only for its first turn | Rejected on paper: one that was stranded could save up its share without limit, and then starve the others. |
| A clock that counts memory time over all open weights | Rejected on paper: one client of priority 1,000 stops it, and the others are then served in strict order of priority. |
| **A clock for each queue, which moves only forward, and only when that queue serves its first pair** (5830f3d) | 2.98 to 3.02 in all 12 runs with circuits. A jump harms nobody, as nobody else was waiting. |

Under timetables the ratio still goes to 2 and then to 5 around a restart, and is 3.0 over both. The lost chains of both requests are retries, which go first.

Two mistakes on the way:

- Lifting a large request to the clock's front at every turn made 3 of 44 requests expire in a test of admission. It is now lifted only to where the
  front was when its delivered pair left the queue.
- We wrote that front into the pair's own turn. A circuit's failed pairs then lost their places, and `crowd300` under the sequential policy
  starved up to 3 clients in 6 of 9 seeds. With a field of its own, none starves in any.

## Priorities of 1, 2 and 4 (202ea61)

| Change | Where it showed | Before | After |
|---|---|---|---|
| A site that sees several priorities fills its own calendar a quarter as far | 80 clients of each on one route. Chains waited 45 ms in that calendar, in the order of booking, and nothing waited in the queue. | 2.34, 2.30, 2.36 | 1.31, 2.58, 3.11 |
| A lane counts the clients that are between two requests, and relays name their usual priority | 200 clients of each at a relay. The heaviest were between requests for about an eighth of their time. | 1.15, 2.19, 3.66 | 1.07, 2.12, 3.80 |
| The first of those two alone | 80 clients of each at a site | 1.07, 2.07, 3.86 | 1.00, 2.00, 3.99 |
| Two ends that both book take the mean of their delays | Large requests in both directions. The end that booked less found gaps less easily: 31 ms against 24. | 1.09, 1.54, 4.37 | 1.02, 1.90, 4.08 |
| A request goes on from the last one of its priority | Three clients of 100 pairs at each, on one route; the lightest's share on four seeds | 1.15 to 1.20 | 1.07 to 1.13 |

The last gain is not steady: the final code gave 1.17 on seed 1. The usual priority makes the unit irrelevant. With priorities of 100, 200 and 400 a relay's
shares are the same within 0.01, where a lane had kept a number of chains waiting that was in proportion to the priority itself.

These lost:

| Variant | Why |
|---|---|
| Lanes also hold back twice as much where priorities differ | Shares at a relay were no better (1.19, 2.13, 3.67), and the rate fell by 5 to 20%. |
| A site counts its own calendar's delay as a decline | The delay includes the last one, so it feeds itself. With a small bias added, the rate halved. |
| An end holds the start that it names, as a relay does | The shares of two directions got worse (1.11, 1.48, 4.42). But three sites that book one small site got 802 pairs a second, not 732, which may be worth a look. |

## Ten times `continental`'s clients

The busiest site has 6,990 clients and gives 750 pairs a second, so each can be served every 9 s, and its deadline is 10 s. A lane's weight counted only
admitted requests, and admission lets in what the lane's pace allows. So a small lane stayed small: one of 450 clients got 277 pairs in 30 s, and 369 starved.

| Variant | Starved of 10,390 at two busy sites alone | Worst length of route in the whole network |
|---|---|---|
| Before | 119 | 6.8% |
| Requests that wait for admission count at the site | 134 | |
| And in the lane's pace at relays | 90 | |
| And requests that have waited no longer pass the lanes | 0 | 1.1%, and 2.4% after other small changes |
| Refused clients count too, until they are due back | 1 | Not kept |
| As 202ea61 | | 0.9 to 2.4%, on three seeds |
| And the weight grows with the square of the longest wait (b5332e7) | | 0.1 to 0.7%, on three seeds |

We first tried an eighth of the whole network. It has no such site, and starved nobody. A whole run takes ten minutes.

**Counting those that are kept out broke the shares again.** The outside check, with seed 234, saw 507 pairs to 508 while the other end booked a large request too.
We think that a heavy request was waiting for admission. In `sim` that multiplied the lane's claim, all its chains went into the calendars, and the ratio was 1.19.
Where priorities differ, those that are kept out now double a claim at most (c810ca4).

## The rate under overload

Pairs a second at ten times `crowd300`'s load, in 8 s with closed loops and seed 5.

| Variant | 1 pair, 300 ms | 10, 500 ms | 10, 200 ms |
|---|---|---|---|
| 08233b4 | 3,351 | 3,205 | 2,509 |
| Before | 2,357 | 2,355 | 1,388 |
| Only requests with four times an urgent one's deadline book less far ahead | 2,855 | 2,456 | 1,944 |
| And those that wait for admission count in a lane's pace | 2,957 | 2,574 | 2,239 |
| **And such a lane keeps three times as many chains in the calendars** | 3,191 | 3,146 | 2,234 |
| Every lane keeps twice as many instead | 3,314 | 3,125 | 2,426 |

Where all requests were urgent, short calendars had helped nobody. The last row lost because `continental` then had a p99 of 802 ms on one seed, and urgent requests
beside bulk met 85% of their deadlines in one test. The rate comes from the short routes, so it has a price: with single pairs in 300 ms, 572 of 3,000
clients get nothing in 8 s, against 98 before and 566 at 08233b4.

## What is left

- The changes of 202ea61 cost `crowd300` 1% more instructions a message, by Cachegrind on a build with little optimisation.
- Clients with few, middling requests. Three of 100 pairs at each priority get 1.36, 2.21 and 3.43 at a relay, and ten of 10 pairs 1.91, 2.47 and 2.62 on a route.
  A request's slowest pair takes two or three chains in a row, and meanwhile its client has nothing in the queue.
- Behind two relays of eight memories, the lightest of three large requests gets 1.10.
