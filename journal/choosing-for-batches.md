# Choosing for clients that ask for several pairs, and for the longest waits

This continues [choosing-by-result.md](choosing-by-result.md), which ends with two regressions. We call a request for three pairs or more a *batch*.

## The problem

Of 100 drawn chains with four clients of ten pairs each, six gave as little as a third of what a forced order gave. All six took timetables.
On one relay with swaps of 0.6, the p99 wait had risen from 129 to 228 ms.

We had guessed that the choice only miscounted the demand, as 13 pairs where 40 are wanted. Running the six chains with other demands showed more.
This is four links of chance 0.93, with four memories a side, in pairs a second.

| Clients × pairs | Timetables | Circuits | Circuits now |
|---|---|---|---|
| 40 × 1 | 5,403 | 6,461 | 6,661 |
| 4 × 10 | 2,763 | 4,019 | 6,507 |
| 8 × 1 | 1,413 | 1,141 | 1,323 |
| 1 × 10 | 1,227 | 1,413 | 1,653 |

The same forty pairs give half as much in batches. A queue shares the route pair by pair, so the four requests end together, and the route stands idle until their clients have asked again.
The choice had assumed that the nodes serve some clients while others wait.

## The choice

We ran 240 drawn chains, stars and meshes with timetables everywhere and with circuits everywhere, each with up to four of ten demands, from 1 × 1 to 40 × 1 and 1 × 40.
Rules were then scored against the better of the two, on these 947 cases. The rule was fitted to them. Each row adds to the one above.

| Rule | Misses by over a tenth | By over a fifth | A p99 wait 30% too long |
|---|---|---|---|
| The old one | 84 | 44 | 78 |
| The demand is the open requests times their pairs | 62 | 27 | 59 |
| For requests of two pairs or more, the nodes' time and the clients' add up | 46 | 22 | 44 |
| Demands are weighed at 1, 2, 3, 4, 6, 8 and so on, and not only at powers of two | 39 | 19 | 38 |
| A batch has three pairs or more | 38 | 17 | 39 |
| A circuit's wait no longer includes the gap between pairs, which the nodes' time has already | 32 | 10 | 32 |
| A single pair waits for the slower of two timetables' retries | 24 | 7 | 17 |
| A batch waits for the slowest of all its pairs | 22 | 5 | 16 |

The circuits then became better, as the next section says. On new runs of them, the last rule missed 24 cases. It missed 20 once measured circuits counted as busy while their batches wait, since they build up a stock.

Three changes followed from the tests and from large networks. With them the rule misses 24, 12 and 25.

- **The slower of two retries moved `skew12` to circuits,** for 239 pairs a second in place of 242, and a p99 wait of 234 ms in place of 342. It also doubled the wait of a timetable whose chance is 1.5%,
  and so chose a sequential circuit that gave nothing. Now only the retries after the first count twice, and by at most one. Adding half a standard deviation had scored about the same as the slower of two.
- **A batch among smaller requests goes their way.** Two clients of 33 pairs took circuits beside 300 of single pairs on chains, and the route lost 7%.
- **The margin grows by 3% for each other route at a node.** Without it, 66 rows of demand on a real map of 800 relays took circuits, and planning it took 19 CPU seconds in place of 2.
  Two pairs of sites on `continental` took circuits too. With 1% there were 36 rows, with 2% there were 20, and with 3% there were 14. At 5% the drawn cases had 30 misses.

The first client to ask again finds no other request open. A site therefore goes by the most requests that were lately open, once it has had circuits with that peer.
Batches of over 256 pairs in all are weighed again at that demand, since a circuit may have won for fewer only by its wait.

## A circuit whose clients are waiting

After the choice was mended, two of the six chains still gave half of a forced order's rate, though both runs used circuits. They had two steady states, and chance picked one.

- **A circuit stayed open for half a base timeout with no pair wanted.** Its clients need two round trips for a verdict and a new request, which is longer on eight hops.
  So each round of requests paid for a new circuit: 23.6 ms for 40 pairs, where a circuit that stays open takes 12.6. It now stays for three round trips and writes, unless its route may be crowded.
- **A circuit that gave few pairs because few were wanted was taken for a crowded one,** and its successors stayed short. It now owes nothing for the time in which no pair was wanted.

Together they gained 3.4% on 468 of the drawn cases, and up to twofold. Two cases lost 14%, and we did not trace why.
Serving batches one after the other would keep timetables busy too. We did not try that, since it changes how a queue is shared.

## Parallel routes

A site looked for another route only after four circuits, found one at a time, and waited twice as long for the next. Beside routes of chance 0.8, 0.3 and 0.1, the second was first used after 1.5 s.
It now looks after two circuits that were always wanted, and takes as many routes as it may. That gave 882 pairs a second for 772, of a closed form of 966.

Under `greedy` a circuit never grows bolder, and boldness also decided whether circuits may run side by side, and how much a route's price counts. A second count, `room`, now does that.
It grows under `greedy` too, but only for a site that has one peer and was never held up, so a crowd runs as before.

## The edge of a long chain's fidelity

Eight links at a `min_fidelity` of 0.938 gave 35 pairs a second, where a cut-off of 1.3 ms gave 100. We had thought that the race of cut-offs chose badly, but no race was held.
The usual cut-off was shorter than one tick, so that all eight links had to work at once. The first rehearsal saw no pair, and the route was said to have no circuit.
The shortest cut-off that lets a segment wait one tick is now tried before a route is given up, and it always takes part in the first race. The chain gives 95.

## The time that planning takes

A third of a rehearsal's time went to the garbage collector, since it kept every event that it had played. It now frees each one, and counts in machine words. The results are the same.

| Links, chance, swaps | 0.5.0, which held no race | Before | Now |
|---|---|---|---|
| 8, 0.1, 0.5 | 0.03 | 0.80 | 0.38 |
| 6, 0.3, 0.5 | 0.005 | 0.48 | 0.20 |
| 4, 0.01, 0.5 | 0.004 | 0.50 | 0.17 |

These are CPU seconds for one plan, in a build with `-O1`. The rest is the races' budget of events. A smaller one would choose worse, and a large network already has a twentieth of it.

`buy` on `satellite_pass` takes 99 CPU seconds, twice the time of 0.5.0, and half of one run's samples lay in races of memories. So we divided the budget among the 41 stages of its schedule too.
That gave 103 s, and we took it out again. Timed one by one, its runs take about 0.7 s, where those of 0.5.0 take 0.5. The two searches also try other purchases, which may be the rest.

## The result

Of 100 newly drawn chains with four clients of ten pairs, none falls a tenth short of a forced order. On the relay with swaps of 0.6, the p99 wait is 118 ms with two memories and 93 ms with four or sixteen.
With 6, 12 or 13 it is higher again, by up to a third. We suspect that a circuit for one pair then gets only one memory a side.

On seeds 1000 to 1031 of `benchmarks/default_choices.py`, the default is within a tenth of every forced setting on 31 of 32 networks, and no improvement costs a tenth.
Seed 1031 gives 0.63 of a forced cut-off, and gave the same before these changes. Its three sites have one memory each and all want pairs with each other. Seed 75 now passes, and seed 2 does not.

We traced seed 1031 by running its three routes alone and together, in pairs a second. Only the longest route's plan differs from swap-asap: it builds its middle first.

| | Default | Swap-asap | Doubling |
|---|---|---|---|
| The two short routes, each alone | 143 and 153 | 143 and 153 | 92 and 132 |
| The long route alone | 130 | 120 | 95 |
| All three together | 135 | 162 | 102 |

So the race is right about each route alone, and the order that wins by 8% there loses 17% beside the others. We suspect that its waiting middle segments fill the relays that all three share.
No margin on a lone rehearsal can see that. It needs a rehearsal of several routes with the relays' sharing, which is most of the protocol again, and we have not built it.

`continental` keeps 29,660 requests a second and a p99 wait of 760 ms. **With swaps of 0.5 it lost 11%,** from 3,674 to 3,275 on seed 1, with 996 clients starved for 1,019.
We guessed that the margin for other routes was why. Multiplying it by a chain's chance changed no choice there, and gave the same run. Taking back the idle time gave 3,257.
Taking back both the doubled retries and the circuit's shorter wait gave 3,649, so one of those two is the cause. Doing that only beside six other routes or more changed nothing,
so it is the short routes that went over to circuits.

We then let each term fade with the other routes at a node. These are requests a simulated second, where 0.5.0 gave 3,780 on seed 1.

| Change | Seed 1 | Seed 2 |
|---|---|---|
| None | 3,275 | 3,206 |
| The doubled retries are divided by the routes at a node | 3,712 | 3,746 |
| A circuit's wait gets back the gap between pairs, in the other routes' share | 3,738 | |
| Both | 3,642 | |

We had expected the two to add up, and they do not. We took the first, since it has a reason: in a crowd the queues make the tail, and not a pair's own retries.
The starved clients stay near 1,000, and seeds 1000 to 1031 of the drawn networks pass as before.

## Two tests of shares that passed by their seeds

Any change of a circuit's length gives other traces, and two tests then failed. On 32 seeds, the light crowd on `line8` had over five starved clients on 4 seeds before and on 5 after, with means of 3.4 and 2.7.
The crowd beside heavier circuits had a share of 0.132 on eight seeds, before and after, and one seed of each was over the limit. Both tests keep their limits, and now take several seeds.
