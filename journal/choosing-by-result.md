# Choosing a circuit's order, its cut-off and the circuit itself by result

This replaces [choosing-by-cost.md](choosing-by-cost.md), the term for small nodes in [booking-circuits-in-a-crowd.md](booking-circuits-in-a-crowd.md),
and the formula's choice of a tree in [circuit-plans.md](circuit-plans.md). [choosing-for-batches.md](choosing-for-batches.md) mends the lost tail and the few clients, with which this ends.

## The problem

Eight links with poor swaps gave 11 pairs a second at a `min_fidelity` of 0.84, where swap-asap gave 42. At 0.80 they gave 34, and at 0.86 they gave 44.
A fitted formula chose the tree. One rehearsal then corrected its rate, but could not change the choice unless it saw no pair at all.

We first wrote `benchmarks/default_choices.py`, which draws chains, stars and meshes and simulates 13 forced settings and 7 improvements beside the default.
On seeds 0 to 95, release 0.5.0 was more than a tenth behind a forced setting on 30 of 93 networks, and at worst gave 0.11 of it. An improvement cost more than a tenth on 7.
The misses had four causes.

| Cause | Example |
|---|---|
| The formula underrates swap-asap two- or threefold where an end has one or two memories, and near the least fidelity. | Seed 1: `(4 4)` gave 17, and `8` gave 124. |
| The usual cut-off was too short. Only shorter ones were ever tried. | Seed 0: 25, and 33 with a far longer one. |
| A circuit that is short of demand never became a long one, and each circuit's end loses its segments. | Seed 85: 167, and 188 with long circuits. |
| A formula spared the rehearsal of a circuit that would have won, or a term for small nodes took circuits for single pairs that came later by them. | Seed 81 fell from 14 to 10 with better links. |

## Races

`planning/circuits/contest.py` rehearses candidates in rounds of doubling length, and drops those that are clearly behind. Trees come first, each with the usual cut-off and with none.
Cut-offs follow for the best two trees, and then divisions of the memories. By itself this mended 25 of the 31 worst seeds.

- **All combinations at once** would be about a hundred candidates. A long chain takes some 3,000 events for a pair, so each would get two or three pairs. We did not build that.
- **The best count simply winning** took `(3 2 3)` for `line8` with links of 0.1 and swaps of 0.5, where doubling is known to give a seventh more. That was luck, among a few dozen pairs.
  A challenger is now marked down by one standard error, and a round that has few pairs may overrun its events.
- **Measuring only close races** left a lone link's rate at 32 rehearsed pairs. That noise made a timetable win which gave 14% less. The winner is now always rehearsed for four rounds.
- **Dividing the memories of a wide circuit** by a narrowed rehearsal cost a quarter beside a site with one memory, which cannot be narrowed. Wide circuits keep the formula's division.
- **A tie of 3% everywhere** gave 3,492 requests a second on `continental` with swaps of 0.5, where 0.5.0 gave 3,780. A rehearsal has its nodes to itself, and there a dozen routes share each.
  So the tie grows with the routes at a node. That gave 3,656, with 969 clients starved where 0.5.0 had 1,045. These runs also have the quicker retries of links, and seeds differ by about 100.
- **A correction of its own for the largest size** made it seem slower than a smaller one, so a crowd booked narrow circuits and 85 of 192 clients starved. All sizes share one correction.

A budget of events is divided among the scenario's pairs of sites. It must not depend on what a process has planned before, or `sim` would give other results on other numbers of cores.
We also rejected a budget that grows with `duration_ms`, since a rate would then depend on the length of the run.

The rate decides a race, and no longer the square of the Werner value, which could give up a third of the pairs for a fidelity that nobody had asked for.
With `protocol.objective = "secret_key"` the key decides. The mean Werner value of a rehearsal is enough for that, since on one route it fixes the mean state.

## Long circuits

With `cutoff_ms` set, the same table gave up to 30% more than by default. We guessed that the links' common start was why, or the larger size. Switched on one at a time, on four such networks, they gave nothing.
All of the gain came from circuits that last for a thousand pairs. On a lone route that is free, so any demand now gets circuits eight times as long, after seven that had the route to themselves.

On shared nodes the gain is starvation. On seed 3, five pairs of sites got 130, 220, 280, 290 and 110 pairs by default, and 10, 10, 460, 480 and 320 with long circuits.
We kept the fair turns. The benchmark counts a setting as better only if the geometric mean of the sites' rates agrees with the total.

## Timetable or circuit

We ran 191 networks with circuits everywhere and with timetables everywhere, and scored rules against the better of the two. These are the networks that the rule was fitted to.

| Rule | Misses by over a tenth | Mean share |
|---|---|---|
| Circuits everywhere | 16 | 0.976 |
| The old cost, with its seven constants | 11 | 0.984 |
| The time for a pair, with the timetable's rate from its formula | 10 | 0.985 |
| The same, with that rate rehearsed | 7 | 0.990 |

The time for a pair is the longer of the nodes' time and the clients'. The nodes' time includes what other routes take, and that alone leaves `continental` to chains.
To rehearse a timetable, the planner needs the calendars, so those moved from `protocol` to `planning/booking`.

We had hoped for no constants at all, and four came back, each from a failure.

- **A margin of 5%.** Circuits take more CPU time.
- **A circuit's first pair is later than planned,** by a tenth and by the gap between two writes. Without the gap, a site with a disk of 10 ms got 11.0 pairs a second where timetables gave 13.4.
- **A margin of 50% where priorities differ.** Circuits share whole memories, so priorities of 1, 2 and 4 at a relay of eight gave the first 1.7 times its share.
- **A doubt that shrinks with the budget.** Rehearsing every circuit that a bound allowed took the planning of `continental` from 1.5 CPU seconds to 14. A large network now trusts the formulas to say what is worth a rehearsal.

Always running the widest circuit gained 5 to 25% on ten of the networks, nearly all with one to four pairs wanted, and lost 5 to 16% on four. We left the sizes as they were.

## The result

On seeds 1000 to 1031, which we had not looked at, the default is within a tenth of every forced setting on 30 of 32 networks, and at worst gives 0.86. Release 0.5.0 passed on 26 of 31, and at worst gave 0.66.
No improvement cost a tenth in either. These runs came just before the sizes shared one correction. `continental` stays on chains, with 29,660 requests a second and a p99 wait of 760 ms.

Seeds 2 and 75 still lose 14% and 32% with likelier links, and seed 2 did not in 0.5.0. Both have several pairs of sites on shared nodes. We suspect that the choice goes over to timetables there, which pack worse
in a crowd than alone, and have not confirmed it. A rehearsal of all the routes at a node would be the next step.

## The choice goes by the mean, and can lose the tail

A test of `buy` found this. On one relay with swaps of 0.6 and 40 single requests a second, timetables and circuits have nearly the same mean wait, so the margins give it to timetables.
But a timetable's failed swap costs a whole new booking.

| Memories at the relay | Timetables: mean and p99, ms | Circuits | 0.5.0 took | Now |
|---|---|---|---|---|
| 2 | 86, 231 | 86, 129 | Circuits | Mostly timetables: 95, 228 |
| 4 | 79, 178 | 79, 93 | Circuits | Timetables |
| 16 | 78, 162 | 79, 93 | Timetables | Timetables |

The old rule was right for few memories by accident, through a penalty for chains that pack badly. The fix to try is to add the spread of a timetable's retries to its wait.
That would move the choice on every network whose swaps can fail, so it needs the whole benchmark again. It has not been tried.

## Long circuits on every route cost urgent requests

With the races, every circuit that was alone and had many pairs to make was allowed to last longer, and not only a slow one. Beside a full load on a route with swaps of 0.5, urgent
requests then met twice their usual wait in 92.5 to 97.5% of cases on six seeds, for 100% before. Taking back the larger boldness changed nothing. Keeping the long circuits for slow routes gave 100% again on three seeds,
so that condition is back. Pooled circuits keep the longer time too, since a switch of two sites lost 6% without it. Why a long circuit delays an urgent request was not traced.

## A few clients of several pairs lose up to two thirds

Of 100 newly drawn chains with four clients of ten pairs each, six fell short of a forced order. All had sure swaps and two or four memories a side, and `auto` took timetables.

| Hops, memories a side, chance | `auto` | `greedy` | 0.5.0 | Counting open pairs |
|---|---|---|---|---|
| 4, 4, 0.93 | 2,752 | 4,469 | 2,752 | 3,318 |
| 3, 4, 0.55 | 2,235 | 6,930 | 7,084 | 4,453 |
| 8, 4, 0.92 | 1,920 | 2,465 | 1,920 | 1,920 |
| 3, 2, 0.95 | 2,420 | 6,839 | 6,938 | 6,245 |
| 8, 2, 0.59 | 1,230 | 1,692 | 1,692 | 3,153 |
| 4, 4, 0.69 | 3,869 | 6,478 | 6,655 | 2,843 |

The demand that `scheduling/offers.py` gives the choice is the new request's pairs plus the number of open requests, so 13 where 40 are wanted. The old rule changed to circuits early enough to hide that.
Counting the open requests' missing pairs, as in the last column, helped four cases and hurt one. Our guess is that requests then alternate between chains and circuits. It is not in the code.
