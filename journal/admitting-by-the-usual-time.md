# Admitting a deadline by the usual time

## The problem

A circuit was refused only if its deadline was too short even with the quickest messages, and with every step of purification working at once. The refusal named that time, and a user who asked for it got nothing.
On drawn networks, 30 lone requests each asked for 3% more than the named time. With jitter, over half of 130 networks served none. With purification, the median of 66 networks served one.

## What was chosen

- Messages count with their mean jitter.
- A scheme of purification is rehearsed 24 times from an empty route, until its first good pair. The tenth quickest take decides. A request with eight mean waits to spare needs no takes.
- A close deadline gets the scheme with the shortest such time, and no longer the one that would be quickest with all luck.
- The refusal also names a deadline that should be enough. It allows for the worst jitter, and for failed tries and swaps.

| Drawn networks | Served at 3% over the least: 10%, median | At the deadline that is called enough: least, median | Served at 3% under the least, by the release before: median, 90% |
|---|---|---|---|
| Jitter, and tries that all work | 0.57, 0.95 | 1.00, 1.00 | 0.00, 0.30 |
| Purification | 0.30, 0.50 | 0.47, 0.97 | 0.00, 0.45 |
| Purification, and tries that all work | 0.42, 0.80 | see below, 1.00 | |
| Neither, with poor links and swaps | 0.07, 0.47 | 0.57, 0.97 | |

The last column is the cost: those requests are now refused.

## What was tried

The median of 15 takes served more at the least deadline: 0.47 and 0.63. But the release before served 0.69 just under it at the 90% mark, so requests that could usually be served were refused for good.
More takes, a lower rank and a hasty sequencer in each take brought that to 0.45. The takes had also counted the clocks' error twice.

Where no try fails, all takes are alike, and the deadline that was called enough served nothing on one network of 70. It now has at least one mean gap between pairs to spare.

The search for the quickest scheme can no longer stop at the first that works, since a scheme's time with all luck says little about its usual time. It used its whole budget, and refusals of a deadline took twice as long.
Ending the takes of a scheme that cannot win gained nothing measurable by itself. The search now has half the budget.

## What was not chosen

Refusing every request whose tries and swaps would probably fail. Without purification a pair comes at an even rate once a route is running, so clients with short deadlines still measure that rate, and a final refusal would report none.
Such a request is accepted, and `plan` counts it by its chance.

## What is left

On 6 of 70 purified routes whose tries never fail, a deadline 3% above the least served nothing. They needed up to 1.7 times that time. We think that the run loses the rehearsal's first pair, as when
the sequencer discards halves before the request is on both disks, but did not trace it. A test in `tests/planning/test_accepted_requests.py` is expected to fail for one of them.
