# Circuits book only in a crowd

This replaces the bookings, the pauses and the fall-back to chains in [sharing-circuits.md](sharing-circuits.md), and adds a term to [choosing-by-cost.md](choosing-by-cost.md).

## The problem

With swaps of 0.5, `continental` gave 3,767 requests a second and starved 1,172 clients. The target was 7,500 and 50. And on 21 of 100 drawn networks, `auto` gave
less than 90% of the better of `calendar` and `greedy`. We missed both targets again, by less.

## The roofline

This is what a delivered pair takes of an average relay, in memory-milliseconds. The circuits were rehearsed, on the 12 busiest pairs of sites of each length.

| Hops | Chains | A circuit in which nothing waits | With an eighth of its fullest node | A quarter | A half | All |
|---|---|---|---|---|---|---|
| 3 | 33 | 43 | 58 | 56 | 58 | 58 |
| 5 | 153 | 78 | 216 | 142 | 137 | 127 |
| 8 | 1,093 | 130 | 1,131 | 553 | 400 | 321 |
| 10 | 4,228 | 169 | 2,519 | 1,005 | 585 | 472 |
| 12 | 14,192 | 199 | 5,153 | 1,603 | 875 | 741 |

A long circuit's rate grows nearly with the square of its width, because its segments must meet before they fade. We booked a quarter at most, which is twice too dear.

A linear programme over these sizes and chains gives every client a pair in 9 s, if it can. It fills nodes to 0.8, and charges each client its wait.

| | A second | Unserved |
|---|---|---|
| Circuits fill and empty once for all of two sites' clients | 9,074 | 38 |
| That costs nothing | 12,468 | 2 |
| The first, with nesting trees chosen at the shadow prices | 9,413 | 18 |
| The first, with further routes | 9,394 | 6 |
| The first, with several chains at once for one pair, and no surplus | 11,534 | 40 |

So the target is 83% of a bound that packs like a fluid. Nine tenths of the shadow prices lie on the sites and their first relays. The busiest site has 699 clients and two relays.
We expected trees that spare such a site to matter, and they do not. We did not build several chains for one pair: the verdicts rest on a request never having more chains than it is owed pairs.

Whole circuits do not pack like a fluid. We wrote a model in which each circuit is only its memories and a Poisson rate, and which runs in a second. One scheduler saw the whole network,
acted at once and could pre-empt. Tuned, it gave 5,480 with 115 starved. With calendars in its place, the model gave 4,900 to 5,250, with about 280. No design that we could think of came near 7,500.

## Where the memory time went

Relays were loaded half of the time, and made 94 swaps for each pair where about 15 are needed. Circuits borrowed memories at nodes with room while they were held to a quarter elsewhere.
Around the busiest site, routes of 8 hops or more take three fifths of the circuits' memory time, though each client gets hardly more than one pair.
For one or two pairs, such a circuit gives 0.55 of its steady rate, and a third of them give nothing.

## What failed: circuits that book nothing, and tell each other of room (05a1b0f)

Each node admitted circuits by rank, and told its neighbours whether it and the nodes behind it had room. A circuit with no room somewhere took no memory anywhere.
That is the model's best scheduler, with messages in place of its global view. On the drawn networks it raised `greedy`'s rate by 14%.

On `continental` it sent 15 to 30 million messages a simulated second, and we stopped it after five minutes. Each circuit that starts or stops changes the room of all lower ranks, and those
changes set off others before the first have settled. The model had no delays, and so could not show this. A booking is a promise, and makes no such waves.

## What we kept

**Circuits start without a booking.** On small networks every kind of booking lost: a circuit for a few pairs closes early or runs out, and leaves holes that nobody can use.
These are circuits on every route of 100 drawn networks.

| | Pass | Least share of the better rate |
|---|---|---|
| Always book the thriftiest size | 83 | 0.32 |
| Always book a quarter, or one memory a link | 83, 84 | 0.35 |
| Book only after a poor yield | 93 | 0.65 |

A route is crowded if its circuits give under a tenth of what a booking would. With a fifth, a light priority booked its way out of its share. It stays so until three circuits have started on time.
Pairs must be counted for each circuit, at the sequencer: counted by verdicts, two circuits that ended together gave all to the first, and the second route was dropped again and again.

**In a crowd they book the smallest size that costs at most 1.3 times the cheapest,** up to three quarters of a node.

**A declined booking compares routes by their waits.** Before, the price counted for tens of seconds, so a circuit stayed on its cheapest route however full.

**Pauses go by a pair's surcharge times its link pairs,** and no longer need chains nearby. At first the second factor was a power of the pair's cost over the base timeout. That stopped small networks with poor links,
where every pair is dear. Going over to chains after a long wait is gone: without it and with more room beside chains, 3,507 a second became 3,712.

These are whole runs with one thing changed, on one seed. Differences of 100 a second, or 70 starved, are noise.

| | A second | Starved | Hops a request |
|---|---|---|---|
| Before | 3,771 | 1,120 | 553 |
| Wide bookings and pauses, always booked | 3,845 | 808 | 370 |
| The design above, with a thrift of 1.6 and pauses of at most 0.6 of the time left | 4,359 | 709 | 452 |
| Thrift 1.3, 2 or 3 | 4,583; 4,248; 3,618 | 726; 917; 1,013 | 392; 508; 678 |
| At most a half, or all, of a node | 4,254; 4,351 | 646; 673 | 474; 455 |
| Lengths of 0.7 or 1.1 of the pairs' time, in place of 0.9 | 4,278; 4,282 | 615; 842 | 457; 453 |
| Pauses a quarter as long, or three times | 4,401; 4,079 | 722; 638 | 471; 459 |
| Pauses of at most 0.75 of the time left | 4,513 | 675 | 435 |
| Routes by price, as before | 4,569 | 848 | 434 |

These counts come from the traces, and the first row's starved clients are 52 fewer than the auditor's. We took a thrift of 1.3, lengths of 0.7 and pauses of at most 0.7.
Audited, seeds 1 to 3 then give 4,460, 4,408 and 4,312 a second, with 752, 797 and 723 starved, at 411 to 430 hops a request where there were 620. Nearly all the starved have routes of 8 hops or more.
In earlier runs about a third of them used the busiest site. At default settings `continental` gives 27,143 a second, with a p99 wait of 794 ms.

We also let a booking start only as far ahead as a tenth of its wait, so that what a circuit left over could come back soon (b2b1372). It gave 4,683 with 817 starved, against 4,299 and 698 without.
Cheap circuits fit within any horizon and wide ones do not, so we left it out. Capping a circuit's length, skipping the pause for left-over pairs, borrowing nothing, and admitting every request each gained nothing.

## The choice

Circuits everywhere now pass on 362 of 399 drawn networks, timetables everywhere on 112, and perfect foresight would on 385. The old choice would pass on 330. No weighting of gap, memory time and wait
beat circuits everywhere, so all that a better choice can do is to take circuits more often while it leaves `continental` to chains. What tells the two apart is the size of the nodes.
A timetable's cost is now multiplied by (16 / fewest memories) to the power of half the chance that a try or the chain fails. Worked out from those runs, that gives 357. With a fixed power, priorities on good hardware moved to circuits, which share in whole memories.
A factor for the chain's chance would give 362. We left it out, because it moves large networks to circuits, which take more CPU time.

On 100 networks that we had not looked at (seeds 1000 to 1099), 89 pass, where 79 did, and the worst share is 0.65. On seeds 2000 to 2099, 93 pass and the worst is 0.47. In four of the first 11 misses `auto` kept timetables and `greedy` was quicker, in two its circuits were slower than `greedy`'s, and in five the timetables would have won.
In the tuning set, those were mostly relays of two memories that many routes share. A network with chains and circuits on the same relays can still be slower than with either alone.
On a tenth of `continental` with links of 0.2, `auto` went from 1,533 ± 239 a second to 1,419 ± 119, where timetables alone give 1,614.
We guess that chains squeeze the circuits that book nothing there, and did not find out. Because mixing costs so much, the choice still ignores prices, and a site changes it only if circuits give no pair at all.

## The ring, and the line

`greedy` starved 14 to 35 of 300 clients in 3 s on a ring of relays with two memories. The cause was admission, which kept out requests that would wait more than 4% of their deadline. Such circuits take turns,
and a turn serves all who wait. They now get the limit of a site's queue, and none starves or is refused on eight seeds. Giving every circuit that limit starved a few clients of `crowd300` under the sequential order.
More weight for barren circuits, or for old requests, did not help there: the first memory for each link already takes the whole relay.

`line8` with links of 0.1 and swaps of 0.5 gave 52 to 57 pairs a second, against doubling's 54.1. More lending, a cut-off and swapping the youngest segments first gained nothing. But each circuit's end loses all its segments.
A lone circuit that is always wanted, and gives less than a pair in a memory's lifetime, now lasts eight times as long. That gives 55.9 on twelve seeds, from 52 to 58.
With such long circuits on every lone route, a second route was found too late, and a test of urgent requests failed.
