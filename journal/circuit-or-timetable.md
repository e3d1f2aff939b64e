# A circuit or a timetable

[choosing-by-cost.md](choosing-by-cost.md) and [sharing-circuits.md](sharing-circuits.md) replace this.

## The problem

With swaps of 0.5, timetables starve most of `continental`'s long routes, since a chain of 12 hops works once in 2,000 times. On paper a circuit is 2 to 3 times cheaper
at 5 or 6 hops, and 5 to 30 times at 8 to 12. The target was three times the timetables' rate, with at most 1% of clients starved.

A linear programme with perfect packing says that 16,500 requests a second are possible while 99% of the clients get a pair in 10 s. With timetables alone, at most 4,209 of
the 5,000 can. But nearly all of that rate must come from routes of 2 to 4 hops, which must then hardly ever queue.

## Size

These are single runs of 5 s with a window of 4 s, so many clients count as starved in all of them.

| Circuits | Delivered a second | Starved |
|---|---|---|
| None | 3,726 | 2,607 |
| As wide as is cheapest, often a whole relay (09632b7) | 1,271 | 3,573 |
| At most an eighth of a node | 3,435 | 2,453 |
| At most a quarter (b5ff928) | 3,671 | 2,181 |
| At most a half | 3,152 | 2,443 |
| A quarter, and 0.4 of the length | 3,557 | 2,114 |
| A quarter, each booked later by 10 or 33 times its cost | 3,978 or 3,364 | 2,190 or 2,747 |

Wide circuits waste the fewest segments, so we began with them. But a booking for whole relays fits only far ahead, and leaves the calendars booked and idle.

A circuit uses about 0.6 of its memories on average, so we tried booking less. These have a quarter, and need a gain of 2:

| Booked, of its memories | Delivered a second | Starved |
|---|---|---|
| All | 3,730 | 2,043 |
| 1.25 at relays | 3,758 | 2,369 |
| 0.7, 0.5 or 0.35 everywhere | 3,077, 1,837 or 986 | 1,997, 2,779 or 3,673 |
| 0.4 at the ends only | 3,946 | 1,971 |
| All, and 0.4 while it drains | 3,840 | 2,076 |

Overbooking a relay is ruinous, probably because a circuit takes a free memory at once and keeps it, and a chain that finds none aborts. We book 0.6 at the ends.

## The choice

The first rule took a circuit wherever it was 1.3 times cheaper on paper. That is right for two sites alone. With more, it was wrong:

| Delivered a second, by the gain needed | Timetables | 2 (ee45f45) | 3.5 (01430cb) | 6 |
|---|---|---|---|---|
| `crowd300`, swaps 0.5 | 388 | 288 | 388 | |
| `crowd300`, swaps 0.3 | 122 | 98 | 86 | |
| `crowd300`, links 0.05 | 39 | 58 | 39 | |
| Mesh, links 0.2 | 1,664 | 973 | 1,588 | 1,664 |
| Mesh, links 0.05 | 346 | 248 | 298 | 346 |
| Mesh, swaps 0.5 | 821 | 853 | 806 | 819 |
| The same: starved, of 500 | 229 | 105 | 84 | 117 |

Half of the error is the timetable's cost, which counts the unluckiest chain: it books about half of that. The rest is packing. We ask for 5 (239e17c). Circuits then
take only the routes that timetables would starve.

Hardware as good as the default is not even planned for a circuit, which keeps `continental`'s traces and planning time. That has a price: on a lone line with good swaps,
a circuit can be [half as fast again](../docs/orders.md#when-to-nest).

## The target was missed

These are whole runs of `continental` with swaps of 0.5, and a window of 10 s. The target was 7,500 a second, with 50 starved.

| | Delivered a second | Starved | Pairs of 10 hops or more |
|---|---|---|---|
| Timetables | 3,734 | 1,894 | 92 |
| `auto`, with a gain of 3.5 (597549a) | 3,653 | 937 | 1,724 |
| `auto`, with a gain of 5 (239e17c) | 3,450 | 1,038 | 1,916 |

Circuits halve the starved clients at about the same rate. No size or threshold came near the target, so the bottleneck is in the queues, and not in the plans.
[circuits.md](circuits.md#circuits-beside-chains-on-a-busy-network) goes on from there.
