# Late rounds, and giving back time

## The problem

At c4320e5 `continental` delivered 21,265 requests a simulated second. Its traces showed 0.65 aborts for a failed link and 36
loads for each request. A link succeeds nine times in ten, so its second try was wasted nine times in ten, and on a crowded
relay there was no room for it when it was needed. The aim was 24,000, with a p99 wait of at most 1,200 ms.

## The options

- **Late rounds.** Most links are ready long before a lease reaches them, and most windows have time to spare. A link can
  use that time to try again, so it needs no second memory in its first round. Nothing is booked for it at a relay.
- **Giving back time** after an early swap. An abort already did so.
- **Booking what is likely.** Time that is given back is too near to be booked again, because a booking starts at least a
  crossing ahead. So a chain could book less in the first place, by the chance that it will not need a round.
- Pooling link pairs among chains, and standing bookings, were not built. Pooling would change what names a link pair, on which
  the leases and the auditor rest. Standing bookings suit busy pairs of sites, and the median row has two clients.

8c4dea2 has the first form of all three. The figures below are from 2dedbcc, which has each behind a variable, with
`GAP=1 PACE=1 SUM=1` throughout. They are from `sim`, compiled, seed 1, one run each: 6 s of `continental` and 12 s of `crowd300`.

| Variant | `continental`, per simulated s | p99, ms | Link aborts a request | Loads a request | Message-hops a request | CPU a request, µs | `crowd300` | `crowd300`, link success 0.3 |
|---|---|---|---|---|---|---|---|---|
| All three | 25,930 | 780 | 0.06 | 21 | 76.0 | 191 | 2,151 | 511 |
| No late rounds (`LATE=0`) | 22,942 | 1,011 | 0.50 | 37 | 81.7 | 205 | 1,858 | 354 |
| Nothing given back at a swap (`GB=0`) | 25,864 | 806 | 0.06 | 21 | 76.1 | 196 | 2,159 | 504 |
| Every round booked in full (`TRUST=0`) | 25,460 | 822 | 0.05 | 21 | 76.3 | 187 | 2,171 | 462 |
| None of them, and no memory unbooked (`HEAD=0` too) | 22,410 | 1,074 | 0.52 | 37 | 82.1 | 211 | | |

Late rounds are nearly all of the gain, and they save messages and CPU time too, since fewer chains are booked twice. Booking
what is likely gives 2%, and 10% on poor links, where there are many rounds. Giving back time gives 0.3%, which one run cannot
tell from nothing. It stays because it is one line. The step from 21,265 to 22,410 is that of the other changes since c4320e5.

The CPU times were taken five at a time on a busy machine, where variants that do the same work ranged from 178 to 208 µs.
So we also ran `perf record` on c4320e5 and 4604890 side by side, over all 12 s. They took 174 and 170 µs a request.
`ChainRole.give_back` took 0.9 µs of that, and no other function of this work took more. Loads, aborts and the agenda took about 10 µs less.

With real processes, on five cores of a busy machine, c4320e5 and b11ae5f took turns at 3.5 s of `continental`. They delivered
5,146 and 4,594 requests a wall second, against 5,185 and 4,619. So the wall rate is unchanged: a simulated second holds a fifth
more requests, and takes a fifth longer. At b009c80, `run` gave the same rate and waits as `sim` over all 12 s.

## Late rounds can feed on each other

A late round takes a memory that the next chain has booked. That chain loads nothing, so it needs a late round too.
With no limit (`TOL=99`), `continental` loses under 1%, which is how the first form, 21da17c, came to have none. But `crowd300`
falls from 2,151 to 681, with eight link aborts a request. So a relay aborts a chain whose late round would overbook it too far.

The first limit was a quarter of the relay, and at least two memories. It was tuned on relays of 16. A grid of `crowd300` over
five sizes of relay and four link successes showed that it was worse than c4320e5 on small relays with good links. These are
requests a second over 7 s; the rows without a commit are one-line edits of b356b16.

| Limit | 2 memories | 4 | 6 | 4, link success 0.7 |
|---|---|---|---|---|
| c4320e5 | 170 | 391 | 632 | 167 |
| None, as in 21da17c | 123 | 216 | 313 | 222 |
| A quarter, at least two (b356b16) | 157 | 348 | 594 | 241 |
| A quarter, at least one | 208 | 434 | 694 | 239 |
| No overbooking | 221 | 485 | 724 | 224 |
| No late rounds | 211 | 479 | 735 | 214 |

Poor links like a wider limit, as their wide claims are seldom all in use. The limit is now an eighth, rounded down, plus what a
chain claims beyond one memory for each link (6cefdbc). That beats c4320e5 in all 20 cells of the grid, by 16% to 74%. In the cells whose waits exceed
the window, clients go unserved in both versions, and in most of those somewhat more of them now: 119 against 93 with two memories
and link success 0.5.

A relay keeps a sixteenth of its memories unbooked. On `crowd300`, none, a sixteenth and an eighth gave 2,072, 2,151 and 2,173.
An eighth cost `continental` 1%.

## What went wrong on the way

- **A lone chain was in its own way.** The limit counted the chain's own claim, and counted two late rounds twice where they
  shared a slot. On relays of four memories, a lone client's chains succeeded with 0.40 where the plan said 0.70. A round now
  counts once in a slot, and is checked only beyond its chain's own claim.
- **Late rounds outlasted the neighbours' halves.** A `measure` pair has no window to bound them, so a poor link went on
  trying while the next link's half faded. They now stop when that half is likely to fade. Stopping when it first *could*
  fade was too careful: the chance of one chain fell from 0.59 to 0.48.

## What is left

The ceiling rose too, from 35,600 to 39,000, since it counts what chains book. We reach two thirds of it. It has 21 full sites
and only 5 full relays, so the next gain lies in how long a site keeps its half.

## In detail, as documented at 93af058

A link whose planned rounds have failed tries again for as long as its chain can wait: until a lease reaches that link, and then
for the time that the pair's window has to spare. The pair may then open late, but it keeps its hold and its `min_fidelity`.
A link that has time to repeat all its planned rounds loads no spare tries in the first.

An end books late rounds by the chance that they will be needed. A relay does not book them, and aborts the chain if one would
overbook it by more than an eighth of its memories. That limit is wider for a chain that loads several memories on a link.
