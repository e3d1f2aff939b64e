# A fair greedy scheduler

This is the first `greedy`, which [circuits](circuit-plans.md) have replaced.

## The problem

The calendar needs a rival that its doubters would accept: chains take free memories hop by hop and hold them until
they fade. It has to keep the same promises, and it must not be a straw man.

## One protocol, another timetable

Greedy needed no messages of its own. A side that finds no free memory already heralds that it loaded none, and tries
again next round. So greedy is a timetable that claims nothing in any calendar, has as many rounds as the fade bound
allows, and opens as soon as the commit is in. Leases, gates, aborts and the ledger are untouched, and the same
auditor passes it under crashes and loss.

Links start as the booking passes. The first end then holds its half for a round trip, which `skew12` cannot afford, so
such routes start their links as `auto` would. Starting all together (`order = "parallel"`) turned out better on most
loads, as the study of that time showed.

## The window

With no limit at the source, greedy stalls just as feared: relays fill with halves that wait for each other. No fixed
limit suits two networks. Delivered a second, one seed:

| Chains under way at each end | 4 | 8 | 12 | 16 | No limit |
|---|---|---|---|---|---|
| `crowd300` | 606 | 734 | 45 | 26 | 19 |
| `skew12` | 56 | 104 | 146 | 234 | 222 |

So the window adapts. Three versions:

| Signal | `crowd300` | `skew12` | What went wrong |
|---|---|---|---|
| Any failure, against the plan's chance | 1,238 | 39 | A fifth of `skew12`'s chains lose a swap. That noise drowned the signal. |
| Only links that run out of rounds, with a doubling start (cfcf211) | 1,252 | 232 | One jam fails every chain under way, and drove the window to 1, from where it crept. Seeds on one line ranged from 147 to over 400. |
| The same, but a jam halves it only once | 1,294 | not run | Chosen. That line's worst seed rose to 288. |

The last row is the mean of two shorter runs. A swap's failure counts as a success of the links. That is too kind on
poor hardware, where a swap often fails before a link would have, but the other way round would shut the window there.

## What we learnt

We expected the calendar to win everywhere, and at first it did not: greedy matched it on `crowd300` (1,252 against 1,331)
and on a tenth of `continental` (2,475 against 2,414). The booker was backing off too far. Once that was mended the
calendar drew clear on `crowd300` and on a busy mesh. On `continental` the gap in rate is small, and the gap in fairness is not:

| `continental`, a 2 s window, one seed | Delivered a second | p99 wait, ms | Clients that got nothing | Messages a request |
|---|---|---|---|---|
| Calendar | 21,894 | 1,256 | 0 | 85 |
| Greedy | 20,478 | 1,997 | 589 | 72 |

Greedy still wins on one long line, and on one with middling links. It tries again only when a try has failed, while the calendar pays
for a second try in advance.

## In detail, as documented at 93af058

- Links start as the booking passes. If that leaves no time for a pair, they start when `auto` would start them. Any other
  `order` sets each link's first load, and nothing else.
- A link tries round after round on whatever memory is free, for as long as a pair could still come of it.
- A relay holds a half until it can swap, or until the chain aborts near the fade bound.
- A pair opens at each end as soon as that end has heard enough, and not at an agreed time.
- Each end limits its chains under way. The limit grows while links succeed nearly as often as planned, and shrinks when
  they do not. Without it, `crowd300` stalls.
