# Planning a circuit

[rehearsing-circuits.md](rehearsing-circuits.md) replaces what this says of the estimate's accuracy.

## The problem

A circuit needs an order of swaps, cut-offs and a number of memories for each half. The baseline was textbook doubling on `line8`, as a
slotted Monte Carlo with no ledger, booking or clock error. We had to match it with all three.

Before the protocol existed, we tried ideas in a small Monte Carlo of one circuit, which was not kept. It later agreed with `sim` within 6% on the
first three rows below. Figures are pairs a second, from one seed, and good to a few per cent.

## The order is a tree

A number is a run of links that swap as soon as they can, and brackets join finished segments.

| Link, swap success | Baseline | Swap-asap, `8` | `(4 4)` | `(3 2 3)` | Doubling |
|---|---|---|---|---|---|
| 0.9, 0.5 | 176 | 46 | 258 | 262 | 241 |
| 0.1, 0.98 | 274 | 478 | 453 | 443 | 402 |
| 0.1, 0.5 | 54 | 12 | 38 | 44 | 51 |
| 0.02, 0.9 | 57 | 52 | 53 | 52 | 51 |
| 0.5, 0.8 | | 692 | 951 | 894 | 660 |

Neither textbook order is best everywhere, and between them a tree of small blocks beats both. On `continental`'s routes, where a half has a few
milliseconds to spare, the best tree was often two or three times cheaper than doubling. So there is one policy, and the planner searches trees.

## What did not help

| Idea | Result |
|---|---|
| A cut-off on the oldest link, of 40, 30 or 20 ms | At (0.1, 0.5), 48, 42 and 30 against 51 with none. The fade is already a cut-off. We keep one only to protect `min_fidelity`. |
| Matching the youngest halves first | Up to 30% less at (0.02, 0.9), and no gain on average. |
| Swapping out of order when a half is about to fade | At most 8% more at (0.02, 0.9), and less at (0.1, 0.5). |
| Attaching the end links last | 6 to 29 at (0.1, 0.5). |
| Uneven fixed splits of a relay's memories | Nothing on even lines. |

## What did

The last two hard rows were still under the baseline, because our period was 1.2 ms to its 1.0: it allowed for clock error.

- **Lending.** A relay moves free memories to the side that holds fewer halves. That gave 60 against 51 at (0.02, 0.9), 52 against 50 at (0.1, 0.5),
  and 16% less at (0.5, 0.8). So the planner lends only as far as link pairs are rare within a lifetime (8ce5551).
- **Not waiting out the clock error.** Only the memories that were loaded wait for a late herald, and the others try again one delay later (fbad67c).
  In `sim` that gave 73 against 59, 56 against 50, and 542 against 454 at (0.1, 0.98). But it gave 6% more at link success 0.3, 8% less at 0.5 and
  20% less at 0.9, where most memories then miss a tick. So it applies below 0.4.

## The estimate

The search needs a rate for about twenty trees on each route, so simulating is too slow. `circuit_rate.py` takes a soft minimum wherever two streams of segments
meet. We fitted its constants to the Monte Carlo on 75 drawn routes, and checked them on 75 others, with 3 to 12 hops and link success from 0.03 to 0.9.

| | Bias | Spread | The chosen tree, as a share of the best | Worst tenth |
|---|---|---|---|---|
| First guess, on all 150 | -23% | 23% | 0.96 | 0.86 |
| Fitted, on the 75 others | -4% | 23% | 0.95 | 0.85 |
| Always swap-asap | | | 0.65 | |

The fit mended the bias, which matters for sizes, and not the choice. The estimate is low for swap-asap on poor links, where a failure is heard of long before the
other links are up.

## Results

These are `line8` under `scheduler = "auto"` at 597549a, with every pair agreed and on both disks. The first five rows are three seeds of 20 s, and the rest one.
Only the first five were tuned to, though the threshold of 0.4 was set from two other settings.

| Link, swap success | Before | Baseline | Now |
|---|---|---|---|
| 0.9, 0.98 (a timetable) | 762 | 454 | 789 to 791 |
| 0.9, 0.5 | 13 | 176 | 229 to 232 |
| 0.1, 0.98 | 111 | 274 | 527 to 529 |
| 0.1, 0.5 | 1 | 54 | 55 to 56 |
| 0.02, 0.9 | 11 | 57 | 67 to 69 |
| 0.9, 0.9 | | 412 | 748 |
| 0.7, 0.9 | | 400 | 793 |
| 0.5, 0.5 | | 146 | 176 |
| 0.3, 0.75 | | 262 | 436 |
| 0.2, 0.35 | | 32 | 34 |
| 0.05, 0.7 | | 77 | 82 |
| 0.01, 0.98 | | 21 | 35 |
| 0.1, 0.6, a fade of 200 ms | | 92 | 100 |
| 0.5, 0.7, twice the memories, a fade of 25 ms | | 547 | 769 |
| 0.3, 0.6, 4 memories a relay (three seeds) | | 36 | 33 to 38 |

The goal of twice the baseline is out of reach on the two hardest rows. Eight memories make 800 link pairs a second at 0.1, and three levels of swaps at 0.5 leave 100 of those if
no memory ever waits. At (0.02, 0.9) the same bound is 117. At (0.9, 0.5) the middle relay is the limit: its halves wait for two levels of results.

A request could at first wait for seconds while others were served in 150 ms. We guessed that the oldest requests were being leased to halves that came
to nothing, and kept them back, which changed nothing. The cause was the scheduler's head start, which it worked out from a first booking that a circuit's pair never has (597549a).
