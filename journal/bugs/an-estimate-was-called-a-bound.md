# `plan` called an estimate a bound

**Found by** an outside check of the manual's figures.

**How it showed.** With eight clients, short deadlines and one relay of two memories, `plan` said that "at most 71%" of the demand could be served. A run served 89%.

**Cause.** The figure mixed two opposite assumptions. The linear programme packs perfectly, which flatters. Each client's need was then raised by two standard
deviations, and a request that needed any luck for its further pairs counted as nothing, which both understate. The words "at most" fitted only the first.

**What we tried.** We drew 240 networks, half with deadlines of a few round trips, and counted a run's share as `plan` defines it.

| The share | Mean error | Runs above it | Most above it |
|---|---|---|---|
| With both margins, as it was | 0.081 | 15 | 0.84 |
| Without the margin on a client's need | 0.091 | 5 | 0.84 |
| Also with further pairs counted by their chance | 0.091 | 4 | 0.21 |
| Also without any allowance for the deadline | 0.096 | 4 | 0.21 |

The margins made the figure a little better on average, and made its worst error one that tells a user that a working network serves nobody. We took the third row.
We had guessed that the last row would be a true bound. It is not, because circuits count at their estimated rates and a run gets back the time of aborted chains.
The ceiling on the rate has the same gap, and 300 further networks passed it by up to 1.41 times.

A true bound would have to hold for any protocol, from the links' tries alone. We did not build one: runs already get a median 0.46 of the present figure, a true bound
would lie above that, and it would not show which node to enlarge.

We first took a timetable's further pairs to come as a Poisson stream. That gave 6.5% to 50 pairs in 60 ms on `line8`, which never happens. Chains come at a steady pace, so their count is binomial.

**Fix.** Both figures are called estimates, in the output and in the manual, which gives their measured errors. The one bound, the share that has a route, is printed beside them.
The case above now gets 99%.

**Tests.** `test_a_run_with_short_deadlines_serves_no_larger_share_than_the_plan_allows` and `test_requests_that_need_some_luck_count_by_their_chance`, in `tests/planning/test_plan_command.py`.
