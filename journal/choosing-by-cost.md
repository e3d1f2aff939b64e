# Choosing a circuit by cost

*Replaced by [choosing-by-result](choosing-by-result.md).*

*[booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md) adds a term for small nodes, and has the later results.*

This replaces the choice in [circuit-or-timetable.md](circuit-or-timetable.md).

## The problem

A circuit had to be 1.3 times cheaper than a timetable between two sites, and 5 times if a third site existed, even an idle one. That took one line from 194 pairs
a second to 63. Hardware like the default was never considered. On 60 drawn networks (`benchmarks/drawn_networks.py`, seeds 0 to 59) `auto` reached 90% of the better
of `calendar` and `greedy`, or starved fewer, on 32.

Our first guess was that only the choice was wrong. But with a circuit on every route the count was still 43, so booked circuits were at fault too.
[sharing-circuits.md](sharing-circuits.md) mends that. The figures below come after it.

## The currency

We ran 140 networks with circuits everywhere and with timetables everywhere, and set the true ratio of their rates beside each candidate.
Perfect foresight would pass 136, and circuits everywhere 125.

| Cost of a pair | Correlation | Passes, at a threshold of 1 | Highest ratio on `continental` |
|---|---|---|---|
| Memory time at idle prices and the client's time, as routes are ranked | 0.45 | 100 | 0.97 |
| Memory time at all nodes | 0.59 | 100 | 1.13 |
| The gap between pairs at the fullest node | 0.67 | 124 | 2.24 |
| That, and the client's wait over the pairs wanted | 0.70 | 125 | 1.27 |
| The gap, half the wait, and 0.1 of all nodes' memory time | 0.71 | 126 | 1.14 |
| The same with 0.3 | 0.70 | 124 | 0.96 |
| The same with 1 | 0.70 | 117 | 0.72 |

The sum over nodes, which we expected to win, is poor: chains lose most where one small node packs badly, and a sum hides that. We took 0.3, the least that leaves
`continental` to chains. A circuit fills and empties once however many pairs it makes, so the choice is made for each request, from the pairs that wait.
The two ends need not agree. A follower that expects a circuit leaves the request to the sequencer, who may still book chains.

Near a tie, chains should win: they take a third of the CPU time. A flat margin of 1.1 cost about 6 of the 140, and still put a few 12-hop routes of generated
continental networks on circuits, which lost 3.5% of one network's rate. A margin of 3.5% for each node leaves all five that we generated to chains.

## The cost of choosing

Planning circuits for `continental` took 14 CPU seconds with a loose bound and a rehearsal of every route. Now a bound, in which nothing waits, comes first, then the formula,
and then a rehearsal of one route. That takes 0.13 s, beside 0.9 s for the timetables, and plans a circuit for 34 of 1,767 rows.
With swaps of 0.5, rehearsing one route for each two sites in place of all, and for half as many events, took planning from 40 s to 13 s.
The rehearsal's halves also pointed at each other, and with the collector off `sim` grew to 2 GB. They now use numbers.

## The result, and what is left

On 100 networks that we had not looked at (seeds 1000 to 1099), 79 pass. The median is 1.00 of the better rate, a tenth are under 0.82, and the worst is 0.55.
`greedy` itself gained from this work, so the bar rose. In 8 of the 21 misses `auto` kept timetables throughout and `greedy` was 15 to 40% faster. That is the
price of the margin. In the tuning set, most other misses had chains and circuits on the same small relays, where the two do worse than either alone.

The choice does not use the prices that a site has heard. We tried going over to chains wherever a node of the route had a surcharge and the circuit was less than 2.5 times cheaper.
That gave 14% more on a mesh with swaps of 0.5. But a site's own chains then kept the surcharge up, and three small networks fell from over 1.0 to 0.41, 0.45 and 0.60.
A site now goes by how long its circuit has to wait.
