# Deciding a purification on imagined memories

## The problem

A `low_fidelity` refusal is final, and a later fade could turn a served request into one. Of 400 drawn networks, 208 could purify. Each was asked for the most that its own refusal named, and then given a later fade.
That request was refused on 22 of them, and the most fell by up to 18% of the infidelity. Three earlier fixes had widened the search, and each left such cases.

The cause was that every rehearsal ran on the real memories. Another fade gave another rehearsal, with other luck, and a relay that fades early discards old halves in a way that no cut-off for the whole route can copy.
A wider search of that kind moves the edge, and cannot make it move only one way.

## The rule

Nothing that decides a request may depend on the fade, except by a test that a later fade can only pass more often.

- A scheme is rehearsed on eight imagined sets of memories. Each node gets what it needs if nothing waits, plus a wait that halves from one set to the next. An end gets four times a relay's wait.
- Each rehearsed segment carries one bit, which says whether the real memories would have lasted for it. The bit changes nothing in the rehearsal. Only pairs that keep it count.
- A circuit's table can give each node a shorter lifetime, so the nodes can imitate the set that worked.
- Rehearsals on the real memories come afterwards, and only choose a better rate. If they could accept a request, their luck would be back in the answer.

## What was tried

Each row is for the same 400 networks. It gives the least infidelity that may be asked, over that of the search before, and the networks on which it is over a tenth higher. The first three rows had the usual budget, and the next six ten times that.

| Candidates | Median | 95% | Over a tenth worse |
|---|---|---|---|
| Imagined memories that the real ones must match whole, with one wait for all nodes | 1.00 | 2.80 | 40 |
| The same, with one lifetime for all nodes | 1.01 | 6.28 | 61 |
| The same, with waits in proportion to each node's need | 1.00 | 2.01 | 43 |
| All three series together, at twice the CPU time | 1.00 | 1.20 | 21 |
| One wait for all, in steps of 1.2 in place of 1.5 | 1.00 | 2.67 | 36 |
| One wait for all, in steps of 2, counting pair by pair | 1.00 | 1.26 | 23 |
| The same, and a tenth of the pairs must be good in place of a quarter | 0.99 | 1.17 | 19 |
| The same, with four times the wait at the ends | 0.99 | 1.09 | 10 |
| The same, with 8 or 16 times | 0.99 | 1.09, 1.11 | 11, 12 |
| **As chosen:** four times, an eighth of the pairs, and the usual budget | 0.99 | 1.09 | 11 |

We first thought that the steps were too coarse. Finer ones gained next to nothing, and so did more schemes and fewer memories. The loss came from routes with one short-lived relay, which no series with one parameter fits.
Counting pair by pair fits any hardware with one rehearsal, and gained as much as three series did. Waits that grow with the root of a relay's need left 8 networks worse in place of 11, which did not seem worth another rule.

A long rehearsal at first followed any short one that had a good pair, whether or not the real memories would have lasted for it. Those rehearsals used up the budget, and a longer coherence time lowered the most on 4 networks, by up to 4.6 times
the infidelity. Asking for one good and real pair left one. Ranking the beaten schemes among the others, and not after them, brought a refusal after a later fade back.

## What it gives

| Improvement | Refused at the most that was served: before | Now | Worst rise of the infidelity now |
|---|---|---|---|
| A later fade | 22 of 208 | 0 of 220 | |
| More memories | 9 | 5 | 6% |
| Better links | 9, once by 4.6 times | 3 | 6% |
| A longer coherence time | 0 | 1 | 2.7 times |

On 1,200 other networks, each with three later fades of some or all nodes, 4 of 3,150 requests at the edge were refused. They were on 2 of the 593 networks that purify.

All 205 networks that imitate at their edge delivered pairs there. Half gave 56 or more in a time for which about 20 were planned, and the worst gave 3.
`plan` therefore rehearses its estimate without the margin, which took the median of a run over the estimate from 2.7 to 0.92.
For the worst we suspected the tenth of each lifetime that a rehearsal leaves unused, and let the nodes imitate without it. The figures did not change.

The search for a refusal's figure once had a budget of its own, and a refusal on the grid rehearsed 874,000 events where the search before had 660,000. It now adds at most a quarter of a budget, for 641,000.
The price is that on 13 of 217 networks a request just above the edge is told a lower figure than one far above it. Both figures are served.

| CPU seconds, on a loaded machine | Before | Now |
|---|---|---|
| Planning `continental` | 0.70 | 0.64 |
| The same with `min_fidelity = 0.95` | 24.1 | 24.1 |
| Twelve links at 0.8, 0.9, 0.97 and 0.99 | 0.15, 0.21, 0.37, 2.44 | 0.18, 0.23, 0.38, 2.23 |
| Their refusal at 0.9999 | 0.75 | 0.86 |
| A drawn network at its edge, on average | 0.16 | 0.11 |
| The same, well within it | 0.03 | 0.045 |

A short `sim continental` delivered the same 17,596 requests.

## What is left

- The budget is the one thing that still depends on the fade. Lasting memories bring further schemes, which can use it up before the one that worked. Both networks above are such, and their refusals say that they are no proof.
  Charging for schemes that the memories cannot run would close this, and leave short-lived memories with no budget for their own.
- Coherence, links, swaps, clocks and memories change a rehearsal's luck, and which schemes there are. Imagining those too would multiply the rehearsals.
  On networks with unequal T1 and T2, one of several such improvements refused the named figure on 25 of 64, mostly by about 1% of the infidelity.
- The price of the rule is the 11 networks of 220 that may ask for clearly less than before. On three of them the infidelity is over twice as high, and each of those has one short-lived relay. A quarter of all may ask for at least 5% less infidelity.

`tests/planning/test_final_refusals.py` tests the rule, and has a test that is expected to fail for each of the first two.
