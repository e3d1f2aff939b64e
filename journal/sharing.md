# Sharing memory time

This replaces the queue of [Booking](booking.md). The rules are in [Scheduling](../docs/scheduling.md#sharing).

[Exact shares](exact-shares.md) replaces the lane's clock and the rule for requests that have waited, and takes up what is left below.

## The problem

At 08233b4 a site's queue was first come, first served, and it held almost nothing. A large request booked its whole window into the
calendars at once, so an urgent pair found room only behind it: 53% met a deadline of 120 ms. There were no priorities, and no order of
a queue could have given any while the waiting was done in other nodes' calendars.

All figures are from audited `sim` runs. Those of `continental` are one run of 4 s with seed 1, unless stated, and differ by chance by
about 100 a second and 15 ms. The 12 s run is about 100 a second lower.

## The design (ee4471b, df051d5)

- **Two levels.** A lane whose route is full must wait without stopping the site. With one virtual clock for the site, that clock runs
  ahead on other peers' traffic, and a held lane's requests all get the same turn. We saw that on paper, and gave each lane its own.
- **Weights count open requests,** not queued ones. So a closed-loop client is credited for the time that its pair is under way, which
  the head start for slow routes used to do.
- **A lane's clock moves at verdicts,** and trails them. A client that asks again then goes on from its last turn. With the clock at the
  latest verdict, 100 clients of each priority got 1.28, 2.34 and 3.37. Trailing gave 1.10, 2.26 and 3.64, and shorter calendars the rest.
- **Relays know nothing of priorities.** A lane spaces its bookings by the calendars' delay over its claim, as TCP Vegas does. We
  expected declines to be too noisy a signal. In the first run, three pairs of sites on one relay got 1.02, 2.01 and 3.96.
- **Earliest deadline first is only for the urgent.** Among equals it would put a small request behind the whole of a large one that
  came a moment earlier. That too was rejected on paper.

## How many chains may wait in the calendars

Relays of eight memories, with ten clients of ten pairs at each priority, or one large request at each.

| Share of a lane's claim | Shares on one route | Pairs a second there | Pairs a second from both ends |
|---|---|---|---|
| An eighth | 2.10, 2.42, 2.48 | 1,019 | 976 |
| **A sixteenth** | 1.48, 2.49, 3.03 | 1,001 | 963 |
| A forty-eighth | 1.05, 2.10, 3.85 | 965 | 914 |

A client cannot get its share if its own wait in the calendars is longer than the share allows. Shorter calendars cost rate, so a site
goes to a quarter only while it has urgent requests. A lane may always have two chains waiting. With one, a lone request of
priority 0.001 got 75% of an idle route, as it held back for its own declines.

## What each change gave `continental`

| Change | Requests a second | p99, ms | Kept |
|---|---|---|---|
| Before | 25,713 | 798 | |
| The fair queue, charging each pair alike | 25,824 | 798 | |
| Charging the plan's cost at all nodes | 25,953 | 930 | Within a lane |
| Charging the route's price | 26,167 | 846 | |
| Charging the time at this site | 26,072 | 822 | Between lanes |
| Then, each alone: every retry may overbook, not only old ones | 26,180 | 780 | Yes |
| Sites overbook by 6% | 26,451 | 816 | Yes |
| Relays overbook by 6% | 26,088 | 822 | |
| Book before the request is on the disk | 26,566 | 816 | No: five more message-hops |
| Write every two `disk_ms`, not three | 27,084 | 808 | |
| All that was kept, with retries before the lanes | 26,576 | 792 | |
| And a group of three ledgers is written sooner | 27,266 | 792 | Yes |
| Then, in 6 s with seed 2: sites overbook by another 6% | 27,506 | 811 | No: a tenth slowed a link of 100 memories |
| Charging the square root of the time at this site | 27,195 | 784 | Yes |
| Charging each chain alike | 26,994 | 780 | |

The order of the queue is worth about 1%. Three sites hold 1,445 clients and give 2,900 a second, and the other clients are bound by
their round trips. So the gain had to come from the time of one request. Writing sooner costs 0.98 writes a request in place of 0.77. Its effect on
the wall rate is not measured.

## What went wrong

- **A retry waited for its lane's next turn,** which at a full site is a whole cycle. It is charged in advance now, and goes first.
- **Admission undid the priorities.** With a limit in proportion to the priority, the highest was always let in and the others waited:
  0.64, 0.96 and 5.40. All within a factor of two of the usual priority now wait in one list, and got 1.02, 2.01 and 3.97.
- **Letting pressing requests pass admission** made 27% of them expire under a tenfold load. Looking at the calendars' delay did not help,
  and counting expiries did. Counted too strictly, two expiries in thirty then shut out two thirds of the urgent requests.
- **We deleted the rule for two ends that decline each other,** as lanes now show their queues. On sites of two to four memories the queue still
  hides in the calendars, and the rate fell by a quarter. The rule is back.
- **Small lanes of a very busy site grew too slowly.** A lane's wait does not depend on how many it has open, but the forecast
  assumes so, and each step took a cycle of 2.5 s. With a quarter of all clients at one site, 97 starved, against none before. We blamed the
  charge, and equal charges changed nothing. The old queue had counted the wait for admission. With that back, 7 starve.

## Against the linear programme (df051d5)

It raises the least memory time of any client first, over the first plans, with perfect packing.

| | Requests a second | The programme | A client's share of its fair rate: p5, median, p95 |
|---|---|---|---|
| `continental` | 27,252 | 33,972 | 0.63, 0.82, 1.63 |
| `crowd300` | 2,262 | 3,596 | 0.49, 0.62, 0.93 |

## What is left

- **Overload delivers fewer pairs,** often by a tenth and at worst by a third, as long routes now get their share. With 10 pairs in 500 ms, 2,636 a second against 3,223,
  and 75 clients starve against 212.
- **Two ends that each book a large request** over relays of four memories get 466 pairs a second, against about 560 from one end.
- **At ten times `continental`'s clients,** ee4471b starved up to 8% of those of one length of route in 30 s, and 2.7% of all. With the falling
  charge and the credit for admission (34989b7) it is 5.6% at four hops, under 2% at every other length, and 1.4% of all.
- **Priorities a thousand times apart disturb the others' shares.** Two large requests of 0.5 and 1.5 can get equal shares for thousands of
  pairs while small ones of 0.001 or 1,000 come and go. We think that a light pair throws the lane's clock past everyone's turn, and that a
  heavy one lengthens the calendars. A clock that only moves forward did not mend it, and made a crowd's shares worse. Priorities of 0.5 to 30 do no harm.
  The light half was mended by letting a pair move the clock only by its request's share of the lane's mean priority. Under circuits the lighter request
  had got up to 452 of 1,000 pairs, and now gets its 250. Beside priorities of 1,000 under timetables it still gets up to 498.
