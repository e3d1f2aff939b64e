# Routing by the nodes' prices

## The problem

At `c4320e5`, `continental` delivered 21,265 requests a simulated second under a ceiling of about 35,000. Its p99 wait was
1,308 ms, and its slowest 1% of clients got 0.7 a second. The aims were 24,000, 1,200 ms and 0.8.

Both figures of fairness were one site's. `e0082` is an end of 699 clients and served 535 requests a second, so each
waited 1.3 s. Its clients already waited alike, so no order of its queue could help: the site had to serve more. And a
first plan counts every node's memory time alike, although the linear programme finds only 25 relays and 27 sites full.

All figures are from `sim`, with every run audited. Other work went on meanwhile, so compare only within a table. Commit
`9c56b97` has most of the variants behind the variable `K`.

## Where prices come from

- **Worked out at the start** (`d1990c5`): the shadow prices of the ceiling's linear programme. No message is needed, but the
  demand must be known, which it is not for outside clients.
- **Learned** (`c118156`): each node prices its own load, and tells the ends that book it.

| `continental`, seed 1 | Per simulated s | p99, ms | Slowest 1% |
|---|---|---|---|
| No prices | 24,751 | 888 | 1.1 |
| Shadow prices, scaled so that the dearest is 8 or 20 | 24,985; 24,900 | 888; 882 | 1.1 |
| Learned, only to choose among the first plans | 25,400 | 858 | 1.1 |
| Learned, with new timetables for those routes | 25,601 | 822 | 1.2 |
| **Learned, with new routes too** | 25,759 | 786 | 1.2 |

The shadow prices gave a quarter of the gain. They are those of perfect packing with no fairness, which may be why.

The first row is a surprise too. I took prices to be what fairness needed, but the other changes since `c4320e5` meet all
three aims without them: `e0082` then serves 799 a second, and with prices about 910. Prices add 4% to the rate, and take
12% off the p99.

## What they cost

| | |
|---|---|
| Messages that carry a price | 0.32 of 75 message-hops a request. The total is 75.4 without prices, and 75.2 with them. |
| Planning again | 2,986 times in 12 s, 56% of them in the warm-up; 1.7% of `sim`'s CPU time |
| Prices, flows and all planning under `run` | About 1.2% of a profile's samples, counting only their own compiled functions |
| CPU a request under `run`, on 5 cores, in the order off, on, on, off | 431, 503, 506 and 509 µs |

The last row was taken at a load average of 60, and cannot show a difference of a few per cent. I kept prices on the counts.

At first a flow was planned again after 4 choices and a move of 10%: 5,643 times, for 25,795 a second. After 8 or 32 choices and a move of
20%, it was 3,610 and 2,358 times, for 25,701 and 25,705. It is now 16.

Little else mattered. Halving a relay's surcharge, doubling the worth of a client's time, or looking at prices every 16 beats
in place of 4 each moved the rate by under 0.3%. Counting each node of a route as 0, 0.06, 0.2 or 1 chain gave 25,831, 25,701, 25,598
and 25,484 a second, at 76.7, 75.9, 75.3 and 74.8 message-hops, so the two cancel and it stayed at 0.06.

## Two ways in which they did harm

Neither shows on `continental`.

**A few declines were dear.** `amnesia` lost 3% to prices. I blamed its restarts, whose refusals counted as declines, and
stopped that (`13af051`). Most of the loss stayed, and some was there with no faults at all. A node with room declines a few
bookings when they bunch, and its price then sent traffic to longer routes.

| Surcharge for a declined share *d* | `amnesia`, mean of 12 or 20 seeds | `continental` |
|---|---|---|
| No prices | 729 | 24,751 |
| 20 *d* | 699 | 25,747 |
| Nothing | 729 | 25,587 |
| 60 *d*² | 722 | 25,764 |
| **150 *d*³** (`a512e0b`) | 729 | 25,759 |

**A heavy flow chased its own prices.** I put one pair of sites on parallel routes of one relay each. The flow filled one
relay, heard its price, and moved wholly to the other. An end hears only from nodes that it books, so the first price stayed
high while that relay stood idle. The price, as waiting, was far above any lane's real wait.

| Requests a second | Two equal routes, 4 memories, 200 clients | Four routes, 16 memories, 200 clients | A quick and a slow route, 8 memories, 32 clients | Geometric mean of 14 such cases | `continental`: rate, message-hops |
|---|---|---|---|---|---|
| No prices | 1,320 | 3,281 | 614 | 626 | 24,714; 75.4 |
| Prices in full | 737 | 2,894 | 612 | 550 | 25,739; 75.2 |
| A relay tells ends of a fall at once | 982 | 2,990 | 553 | 570 | |
| A price counts as half a beat at most | 1,308 | 2,893 | 612 | 622 | |
| Prices at a tenth | 1,316 | 3,227 | 524 | 621 | |
| Prices at 3%, plus the route's own time | 1,318 | 3,279 | 614 | 662 | 25,501; 76.8 |
| **Prices heeded less, the heavier the flow** (`5a9a8be`) | 1,299 | 3,284 | 608 | 658 | 25,727; 75.2 |

Stale news was my first guess, but fresh news cured little. The last two rows do equally
well on the small cases, and the last keeps the whole gain on the main job, where nearly every flow is light. It is within 2% of
no prices in each of the 14 cases, and up to 34% above.

On `continental`, prices are steady. After the first 4 s, the 39 dear nodes' prices have a standard deviation of 16% of their
mean, at the median, and the rate of each second is within 1% of the mean.

## The other scenarios

| Per simulated second | Seeds | No prices | Prices |
|---|---|---|---|
| `amnesia` | 8 | 736 ± 3 | 732 ± 3 |
| `crash8` | 8 | 303 | 303 |
| `crowd300` | 8 | 2,124 ± 10 | 2,151 ± 9 |
| `line8` | 8 | 789 | 789 |
| `skew12` | 8 | 226 | 226 |
| `uniform20` | 3 | 7,962 | 8,115 |

## New networks

Each cell has the rate, the p99 in ms and the slowest 1%, for seed 1. In the last two rows, the busiest site's rows were
scaled up until it was an end of a quarter of all clients.

| Network | Clients at its busiest site | `c4320e5` | `dc1e4cb` |
|---|---|---|---|
| `continental` | 699 | 21,265; 1,308; 0.7 | 25,750; 804; 1.2 |
| A mesh drawn like it, seed 41 | 820 | 20,540; 1,284; 0.7 | 24,915; 870; 1.1 |
| `generate continental --seed 3` | 1,403 | 26,397; 1,542; 0.6 | 31,654; 1,014; 0.9 |
| `generate continental --seed 2`, uneven | 1,555 | 31,624; 1,627; 0.6 | 41,785; 984; 1.0 |
| A mesh drawn like `continental`, seed 42, uneven | 1,508 | 22,729; 2,406; 0.3 | 26,948; 1,560; 0.6 |

The last row misses the aims. Its busiest site has its memories in use 96% of the time and serves 980 requests a second, so
an even share is 0.65. Only shorter chains or more memories could raise that.

At `7c6f8a7`, the last three rows had 0.7, 0.8 and 0.4, with or without prices where I tried both. Some requests of the opening burst waited
seconds for admission. Ordering the booker's queue by the time of submission did not help the slowest. The cause was in
admission, and `44427c0` removed it.

## In detail, as documented at 93af058

A node that has lately been crowded puts a surcharge on its memory time. The surcharge grows with the booked share of
its calendar, with the share of bookings that it declines for lack of room and, at a site, with the wait in its queue.
When it has moved by about 40%, the node tells each end that next books it. An end forgets a surcharge that it has not
heard for 128 base timeouts. An idle network sends no such message, and `scheduler = "greedy"` has no prices.

An end chooses among its routes at the prices that it has heard. As they move, it plans again, ever less often:

- It looks for a route round dear relays. A dear site gets one that is quick away from it, because that is how long it keeps its half.
- It gives links more tries where memory is cheap, and moves waiting from a dear site to a relay.

Traffic between two sites that fills a relay by itself is the cause of that relay's price. The heavier it is, the less it
heeds prices, and the more it takes whichever of its routes has the shortest wait.

## The ceiling of `swapchain plan`

The ceiling is a linear programme, solved by HiGHS through SciPy. It spreads each row of the demand over that row's
routes, to deliver the most requests, and adds routes at its shadow prices until they gain under 0.2%. No node may give more memory time than it has. No client may ask faster than one
request for each chain, round trip and two disk writes, and a trace asks at its mean rate over `duration_ms`. The
last column is the programme's shadow price, so it holds for small changes only.

For `continental` it is 39,022 requests per simulated second.
