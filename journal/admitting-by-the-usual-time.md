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
| Purification | 0.30, 0.57 | 0.70, 0.97 | 0.00, 0.45 |
| Purification, and tries that all work | 0.43, 0.82 | 0.87, 1.00 | |
| Neither, with poor links and swaps | 0.07, 0.47 | 0.57, 0.97 | |

The last column is the cost: those requests are now refused.

## What was tried

The median of 15 takes served more at the least deadline: 0.47 and 0.63. But the release before served 0.69 just under it at the 90% mark, so requests that could usually be served were refused for good.
More takes, a lower rank and a hasty sequencer in each take brought that to 0.45. The takes had also counted the clocks' error twice.

Where no try fails, all takes are alike, and the deadline that was called enough served nothing on one network of 70. It now has at least one mean gap between pairs to spare.

The search for the quickest scheme can no longer stop at the first that works, since a scheme's time with all luck says little about its usual time. It used its whole budget, and refusals of a deadline took twice as long.
Ending the takes of a scheme that cannot win gained nothing measurable by itself. The search now has half the budget.

On 6 of those 70, a deadline 3% above the least still served nothing. A sequencer whose halves cannot wait for the far lease paused its link once it had leased one, and discarded the halves that it could not lease at once.
The rehearsal does neither, and a purified half takes long to replace. The sequencer of a planned purification now keeps them, which left 3 of the 6.

## What was not chosen

Refusing every request whose tries and swaps would probably fail. Without purification a pair comes at an even rate once a route is running, so clients with short deadlines still measure that rate, and a final refusal would report none.
Such a request is accepted, and `plan` counts it by its chance.

## What is left

The other three needed up to 1.2 times the least deadline. We think that the run loses the rehearsal's first pair, but did not trace it. A test in `tests/planning/test_accepted_requests.py` is expected to fail for one of them.

## Which deadline is called enough

At first it was that of the quickest plan, which may be `leased`. With so much time the request could get `confirmed` pairs, on a plan that was only just quick enough.
We thought that mending this would take a second search for each refusal. It takes none: the refusal now names the deadline of the plans that an unhurried request gets, which are known already. Every longer deadline gets those plans too.

On 160 drawn networks, 40 requests asked for the named deadline, and 40 for 1.3 times that. The worse of the two counts was at most 20 on three networks before, and on none now. The lowest are 21, 24 and 24, and the median is 38.
The named deadline did not grow: its median went from 3.1 to 2.8 times the least, since an unhurried plan makes more tries.
