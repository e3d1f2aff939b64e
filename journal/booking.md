# Booking, and who waits

[Sharing](sharing.md) replaces this entry's queue, its head start and its horizon.

## The problem

5,000 closed-loop clients share memories that each chain needs at exact times at up to 13 nodes. We wanted requests per
simulated second, few message-hops per request (they set the wall-clock speed), and no starved client.

The paper design named three ways to book: on the way out, declining with a hint; by a bitmap collected on the way out;
and standing bookings. Two were set aside on paper and never built, so they have no numbers.

- **A bitmap** costs a crossing for every request, of about four and a half. And it is stale: a booking starts about one
  crossing ahead, so most of its rivals book after the probe has passed.
- **Standing bookings** suit busy site pairs. The median row of `continental` has two clients.

We built the first way, and then a variant in which the busier end books. All figures are from `sim` on `continental`,
seed 1, one run each. Windows were 2 to 4 s unless stated, so compare only within a table. Commit `13649aa` has most of
the losers behind environment variables.

## Firm tries and spare tries

Two tries on each link raise a 6-hop chain's chance from 48% to 85%. But a relay that books both for both links fits only
four chains at a time. So a relay books one, and takes the second at load time if its calendar has room.

| Relays book | Per simulated s | Declines a request | Link aborts a request |
|---|---|---|---|
| One try, and a spare if there is room | 20,656 | 0.28 | 0.64 |
| Both tries | 18,025 | 0.94 | 0.31 |

A crowded relay thus falls back to one try by itself, which is the best use of it.

## Who books

| | Per simulated s | Starved in 2 s | Declines a request |
|---|---|---|---|
| The site that was asked, always | 20,843 | 581 | 0.38 |
| The end with the longer queue | 20,467 | 8 | 0.29 |

A site that is short of memories cannot be fair if others book it: they take a start beyond its horizon and so jump its
whole queue. When it books for everyone, there is one queue. That cost 2% and was kept.

It then failed again, with 344 clients starved, and I looked in the wrong place. My measure of memory use subtracted each
node's minimum, so the saturated sites seemed 30 to 40% busy and I spent two sweeps on the relays. The cause was in the
hand-over. A site advertised the mean wait of the requests that *left* its queue. When nothing left, the figure stayed
low, and its peers went on booking it. It now also counts the age of the queue's head.

## What did not help

| Idea | Result |
|---|---|
| Overbook every calendar by 7% or 13%, since a quarter of the chains abort | 21,340 and 20,482, against 21,582: empty banks broke chains that had already used other nodes' time |
| Hold back an eighth of each calendar for old requests | 20,393, against 21,545 |
| Make a remote booking wait as long as the far end's queue | The same rate, and waits of 9 s from stale figures |
| Serve cheap chains first, weighted by cost to the power 0, 0.5 or 1 | 20,815, 20,467, 20,634: nothing. Most clients are bound by their round trips, not by a queue |
| More routes (up to 2.5 times the best one's cost), or slots of half the length | 0% and +1% |
| A lane that remembers crowding for 100, 20 or 3 beats | 18,994, 20,467, 21,259; but the shortest doubled the declines |

A lane now remembers for 6 beats, believes 30% of one hint, and adds no safety step to it. On `crowd300` that took the
rate from 1,311 to over 1,700.

## What did

- **Only old requests overbook**, by an eighth. It costs the others nothing, and took the longest wait from 4,228 ms to
  2,184 ms.
- **A head start for slow routes.** The queue is ordered by arrival less the route's recent service time, so all of a
  site's clients have the same *total* wait. Over the full 10 s window the slowest 1% went from 0.50 to 0.70 a second.
  Retries keep their place, so they go first.

## Admission

A ledger refuses when its open requests, at its recent pace, would take more than a third of the deadline. With a half,
7% of admitted requests expired under a tenfold overload, because the estimate trails the queue; with a third, 0.1%.

## What is left

This was so at c4320e5. [Late rounds](late-rounds.md) and [Declines](declines.md) take it up.

The ceiling from the linear programme is 35,600, and we deliver about 21,300. Half of the requests never queue: their
150 ms are crossings, disk writes and retries. A quarter of all chains fail, mostly where a crowded relay had no spare
try. Under overload, requests that wait on a *relay* wait in its calendar, at 8 declines each; a window per lane would
stop that.

## In detail, as documented at 93af058

1. **One end books each request**: the site that was asked or, if its peer's queue is longer, the peer. So a site that is
   short of memories has one queue for all that use it. If two sites keep declining each other's bookings, the one that
   comes first in the network's list of nodes books for both.
2. **The queue** is first come, first served, with a head start for routes that have lately been slow. A retry keeps its
   place. A request for many pairs has as many chains under way as keep its routes busy, and a fifth more.
3. **The end picks a route and a start.** It fills its own calendar two base timeouts ahead, and starts chains on a route no faster than
   its fullest relay could take them. Of up to six routes it takes the one that promises a pair soonest, counting the
   price of its memory time and the fidelity that it gives.
4. **The booking travels the route once**, and carries the request with it. A node with no room declines, and names a start
   that would do. A relay holds that start until the booking can be back. The route then books further ahead for a while, so
   traffic moves to other routes. From the third decline in a row, a booking backs off beyond the start that was named.
5. **A chain books what it is likely to hold.** A relay books only the tries that a link needs most, and loads spare tries where there
   is room. If it has eight memories or more, it keeps about a sixteenth of them unbooked. Later rounds, and an end's wait
   for the commit, are discounted by the chance that they will not be needed.
6. **An abort, an early swap or an early use gives back** what is left of the booking.

A request that was first booked over six base timeouts ago may overbook a node by a sixteenth, so long routes do not starve.

`python benchmarks/scheduling.py`, with seed 1, gave 39,451 and 41,789 requests per simulated second, with p99 waits of 636 and 366 ms, on two new networks.
They came from `swapchain generate continental --set duration_ms=12000 --set warmup_ms=2000`, with `--seed 4101` and `--seed 4102`.
A request took 75 message-hops on `continental`, 39 on `crowd300` and 85 on `skew12`.
On an idle `continental`, the median request takes 5.5 crossings of its route, disk writes and heralds included.
