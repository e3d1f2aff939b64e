# How circuits share a network

*Its bookings, its pauses and its last section are replaced by [booking-circuits-in-a-crowd](booking-circuits-in-a-crowd.md).*

This replaces the sizes and the booking in [circuit-or-timetable.md](circuit-or-timetable.md).

## The problem

Circuits were wide and long between two sites, and narrow and short if there were more sites. They kept to one route at a time, and heeded neither prices nor priorities.
`greedy`, which books nothing, beat them on most small networks. A booking holds memories for a circuit that is limited elsewhere, and nobody else can use them.

## Steps

These are 60 drawn networks with a circuit on every route. *Rate* is the geometric mean of the share of the better of `calendar` and `greedy`.

| Step | Pass | Rate |
|---|---|---|
| Width and length grow fourfold while a circuit starts on time | 43 | 0.97 |
| A circuit books little and borrows all unbooked memories; length grows after any circuit that was on time | 49 | 1.08 |
| Length grows only after a circuit that ran to its end; a slower route counts as waiting | 54 | 1.10 |
| The same, booking an eighth of a node | 53 | 1.10 |
| The same, twice as long | 53 | 1.10 |

Borrowing is the gain. Booking then only limits how many circuits run at once, which is what `greedy` lacks in a crowd. Growing after every punctual circuit was wrong:
a lone client's long circuit closes early, but others have already been sent past its booked end. A site with one peer starts long all the same, because
each circuit that ends early discards segments, which biased a study of waiting times.

On Surfnet with swaps of 0.5 and links of 0.2, `auto` went from 55 pairs a second to 197, and `greedy` from 93 to 157. Two equal routes give 712 where one gave 362.

**Split.** The formula shares a relay by each side's need, and gave one line 5 + 1 memories and 129 pairs a second. An even split gives 168. In rehearsals of 40 routes the formula told rightly where
an even split is far worse, and underrated it where the two are close. So the even split wins ties.

**`greedy`** holds no circuit up, so it has no sign of a crowd but a poor yield. Letting its circuits grow starved 23 of 300 clients on a ring. They now grow only after one that gave nothing.
On that overloaded ring, some seeds still leave up to 5 clients refused for the whole window.

**Priorities.** Three circuits with priorities 1, 2 and 4 on a relay of 28 memories got 26, 34 and 40% when only the memories were weighted, because two bookings filled the relay and they took turns.
With bookings of a quarter at most, and turns whose length goes by priority, they get 18, 29 and 53%. On 16 memories it is 23, 23 and 55%. On 4 they get equal shares:
each has one memory a link, and their turns are all at the longest length.

## `continental` with swaps of 0.5

The target was 7,500 requests a second with at most 50 clients starved. We missed both. These are 12 s on a network of 0.15 of its size, with 750 clients.

| | A second | Starved |
|---|---|---|
| `calendar` | 1,294 | 164 |
| Circuits by cost | 1,021 | 12 |
| With pauses of 10 times a pair's surcharge | 1,092 | 2 |
| Circuits only where 3 times cheaper, without pauses and with | 1,299 and 1,371 | 20 and 10 |
| Pauses, and chains where a small circuit would wait three times its length (kept) | 1,333 | 14 |

The last row gave 3,767 a second on `continental` itself, with 1,172 starved. The small network misled us. Letting circuits have 0.8 of a node that serves chains, with shorter
pauses, gave 3,430 and 1,059. Circuits twice as wide and long as well gave 3,448 and 1,112.

The rate is out of reach of any sharing. With every client of more than five hops removed, chains give 4,865 a second, since a closed-loop client waits through
each failed chain in turn. The linear programme's 16,500 knows nothing of that wait. On the small network, circuits add a third to such a load.
We did not find why a fifth of the clients starve. Nearly all have a circuit that should give a pair within a second, so they must be waiting for room.
A next step is to trace where their bookings are declined.
