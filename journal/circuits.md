# Circuits beside chains

[How circuits share a network](sharing-circuits.md) replaces this entry's sizes, and builds what it leaves open.

## Circuits beside chains on a busy network

The first run of `continental` with swap success 0.5 gave 1,050 pairs a second, against 2,500 with timetables alone. Circuits for one
pair took most of ten relays at once, 88% of their bookings were declined, and chains waited behind them.
[circuit-plans.md](circuit-plans.md) tells how they were made smaller. One cause was a bug: a node ignored a booking that came after the
circuit's start, although its own links started later. The explorer found that as requests that expired on a sound network.

With quarter-size circuits we then tried the following (8964d82). Each is one `run` of 5 simulated seconds, with a window of 4 and a deadline
of 5. So *starved* counts far more clients than a full run would.

| | Pairs a second | Starved |
|---|---|---|
| A circuit is booked like a chain | 3,453 | 2,088 |
| It takes every start that a node names, and does not hold up its site's queue | 3,233 | 1,816 |
| The same, and a node that serves chains takes a circuit only where the others have at most half its memories | 4,324 | 1,956 |

We kept the last. We also made each circuit wait in proportion to its cost while chains had to wait, and kept circuits to a quarter or a tenth of
a node. Those runs had other windows, and gave 4,336 and 4,214 pairs a second, with more long routes unserved. A route's back-off, if it learnt from
a circuit's declines, went with twice as many bookings.

Our wrong guess was that circuits were what held the rate down. With every circuit held back, the chains alone gave 4,061 pairs a second (0.8 s window).
Sites serve chains in the order of their requests, so a four-hop chain, which works one time in eight, is retried ahead of the two-hop chains that would
make most pairs. The target of 7,500 needs queues that favour cheap chains. The target of 1% starved needs circuits to avoid crowded relays: they now
keep to their first route and heed no prices, and half of their bookings end more than 0.8 s ahead. Neither is built.

The whole scenario, with 12 simulated seconds, gave 3,985 pairs a second with 963 of 5,000 clients starved and no violation (f4c0056, `run`, compiled).
Timetables alone gave about 2,500 with 3,249 starved.
