# Pairs that belong to their link

## The problem

A half belonged to one circuit from its first try. Take six sites round a relay, with one memory for each side of a link, links of 0.1 a tick and swaps of 0.9.
They got 56 pairs a second, where two of them alone get 61. Each node gave its few memories to its oldest circuits, and those seldom made a matching.
Even a perfect matching gives only 183, because a half then waits for one partner while others are ready. A relay that may join any two gives 246.

Nor could a pair be made before its request. Over three links of 0.001, a request every two seconds waited 266 ms while the memories stood idle.

## The design

A link tries for itself, and one fixed side claims each pair for a circuit. The claim gives the pair the number of one of that circuit's tries. From then on nothing
differs, so swaps, leases and the agreement are untouched. The link's tries are the same code as a circuit's, and `CircuitSide.refill` is still the one place where either takes a memory to try with.

- **No message starts a link.** Its tries come in batches, whose identities follow from the clock. Both sides know of a circuit from its booking, and of a stock from the map.
- **A result can overtake its claim.** A node used to answer any result for an unknown try with "lost". `models/claims.pml` shows that it could then take the try up when the claim came,
  after the far end had freed its half. To refuse that claim would be safe, but the two leave in the same instant, so jitter would cost about every second pair. The result now waits.
- **A claimed half that waits can deadlock.** Two circuits over the same two links can each hold one, at a relay that claims neither. So only circuits of two hops share a link's memory, since their relay claims
  and swaps at once. A longer one keeps its own share of each node, and claims as soon as it has room. We did not build claims that ripple out from one relay, which would still deadlock on a ring.
- **The sequencer says how many pairs wait.** A switch needs that to weigh queues, and without it one request would empty a stock.
- **The auditor** checks claims in their batch's bucket, and shows each circuit a claimed half as a load with its real time. Its one false alarm was a half that was swapped
  although the other side had never heard the claim: the circuit then seemed to have no link pair there.

## What it gains

| | Before | Now |
|---|---|---|
| The six sites, in pairs a second | 56 | 240 to 243, on four seeds |
| The same with `examples/max_weight.py` | | 241 |
| Rare requests' mean wait with a stock of 1, and of 2 | 266 ms | 49 ms, 19 ms |
| Their mean fidelity | 0.963 | 0.888, 0.830 |

With `benchmarks/plan_accuracy.py --stock 1 --first 10000 --routes 100`, 55 routes were pooled, and `plan` was within 30% of `sim` on 54.

## Which circuits are pooled

*[choosing-to-pool](choosing-to-pool.md) replaces the rule that this section arrives at.*

We meant to pool them all. But an end leases only after the claim, and a pooled relay lends no memories between its sides. With a stock of 1 on 48 busy networks of `benchmarks/drawn_networks.py`,
the rate ran from 0.59 to 1.39 of that without, with 17 below 0.9 and 4 above 1.1. So circuits keep their own tries, unless the scenario asks or the gain is plain.
To find where it is, we drew 64 stars of 3 to 8 sites, with any memories, links and loads.

| Pooled by default | Rate over that before |
|---|---|
| Every route with time for a claim | 0.60 to 4.05 |
| Poor links, where the relay or a site has too few memories for all possible circuits (2824d6fc) | The same range. The worst were single flows, which the map cannot foresee. |
| The same, but not while a pair of sites seems alone | Single flows lose nothing. But one star fell from 2.88 to 1.05. |
| The same, and a pooled circuit that gave a pair never counts as crowded | That star has 2.84. Four whose sites had memories to spare still lose 13 to 24%, and others like them gain up to 31%. |
| The same, only where a site has fewer memories than peers (kept) | See below. |

We first blamed timetables for the fall to 1.05. In fact the first circuits, which were not yet pooled, had made the routes look crowded. Their successors booked, took turns, started late, and so stayed crowded for good.

On 60 new stars with poor links and such sites, the geometric mean is 1.33. Of those, 27 gain over 5%, up to 4.1 times, and six lose 8 to 23%. We did not trace those six.
Each site's first circuit still takes itself to be alone, which costs the six sites most of their first second.

A site goes back to timetables when its circuits give nothing. That at first served a route which a researcher's switch meant to starve: one that never claimed got all of 1,411 requests delivered.
Circuits under such a switch are now never given up for that.

## Priorities

A scarce switch seldom has three halves at once, so no order of service can favour anybody. The built-in rule therefore keeps a lower priority off a higher one's links for a part of the time.
That wastes pairs, but only where priorities differ.
