# Rehearsing a timetable

## The problem

`plan` gave a timetable the rate of evenly spaced chains that fill 0.8 of a site or 0.7 of a relay, times the plan's chance. On 173 drawn routes
that timetables serve, this was within 30% of `sim` for 72%, and up to 11 times too high.

The worst routes had links of 0.03 to 0.07, relays with three or four memories, and about as many late rounds as planned ones. The plan's chance counts every
late round, but a relay books none. It grants one only if its calendar has room, and a relay with fewer than eight memories keeps none spare.
So when chains follow each other closely, the late rounds are refused, or take the memories that the next chain has booked. Gap and chance depend on each other, and the formula had them apart.
The fitted 0.7 also stood for declines, which cost almost nothing on some routes: there the formula was a third too low.

## What we tried

| Estimate | Routes | Within 30% | Estimate over `sim`: 5%, median, 95% |
|---|---|---|---|
| The formula | 173 | 72% | |
| A first rehearsal | 173 | 84% | 0.78, 1.03, 1.58 |
| With one result for each chain, the lane's pace, and halves kept through their hold | 173 | 88% | 0.81, 1.01, 1.52 |
| With halves freed as they open, which we kept | 173 | 88% | 0.82, 1.00, 1.56 |
| The formula, on other routes | 535 | 73% | 0.70, 0.97, 2.06 |
| The rehearsal, on those | 535 | 93% | 0.86, 1.00, 1.37 |

The 173 are the timetables among seeds 3000 to 3799 of `benchmarks/plan_accuracy.py`, and the 535 those among 3800 to 5999. The manual's figures come from seeds that we had not looked at.

The rehearsal books chains into real calendars, with declines and held starts, and draws each round's tries from the memories that are free. It takes the scheduler's constants
and has no fitted one. The median route needs 0.07 CPU seconds, and the slowest 1.6.

The first version was up to 50 times too low on five routes. On most of them, a declined chain also aborted, so its pair was booked twice.
We guessed that the routes of one link were too high because a half stays through its hold. That was wrong: a built-in client measures at once, and the hold changed nothing overall.

We did not run `sim` inside `plan`, for the reason in [rehearsing-circuits](rehearsing-circuits.md). The choice between a circuit and a timetable still uses the formula, since every site makes it
for every peer. The formula also stands in where chains have so many rounds that a million events finish too few.

## What is left

Of the 173, twenty are still off, most of them too high, by up to about 2.5 times. The rehearsal has no clock offsets, and does not plan again at a relay's price as a site does. We have not shown that either is the cause.

## Routes that give no pair

Links with a success of 1e-100 had a plan, so their requests were accepted and all expired. `plan` even gave such a circuit a pair every 36 days, because the search for tries treats no success as less than 1e-12.
A request is now `too_far` if its route's formula expects under a millionth of a pair by the deadline. The bound is so low because a refusal is for good, and the formulas can be off by a factor of 60.
A request with one chance in ten thousand is still accepted. The rate is worked out only if a chain's own chance is under a millionth, so other requests pay one comparison.
