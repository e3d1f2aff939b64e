# Checking 0.2.0 from outside

The witness's random machine faults did not reach several things that this release built: restarts from a summary, priorities, changing
tokens, an upgrade, and a `run` that loses machines. Each now has a [story](../witness/README.md#stories). Whoever wrote them wrote none of `src/`.

## Runs

All were compiled, up to ten at a time, or 24 on the last commit, on 32 busy cores. A *random run* is `--episodes 3 --speed 0.1`.

| Commit | Random runs | Stories and node faults | Faults | Outside requests | Pairs |
|---|---|---|---|---|---|
| 8fd1b8f | 7 of 7 held (seeds 111, 114 to 118, 120) | | not counted | not counted | not counted |
| eb099cd | 18 of 20 held (201 to 220) | 10 of 13 held | 369 | 74,657 | 626,138 |
| 97f5c97 | 3 of 3 held (241 to 243) | 1 of 5 held | not counted | not counted | not counted |
| db8a98e | 19 of 20 held (210, 215, 261 to 278) | 3 of 4 held | 295 | 48,798 | 333,414 |
| fd6cc45 | 5 of 6 held (291 to 296, two episodes each) | | not counted | not counted | not counted |
| 584eb9b | 20 of 20 held (267; 295 and 301 to 318 with two episodes) | 4 of 4 `late-restart` held | 183 | 35,500 | 249,768 |

`long-ledger`, `cancel-flood` after an upgrade, and `lost-run` also held once each on 584eb9b. Ten more runs on 97f5c97 were stopped, unjudged, to make way for a newer build. swapchain's own audit found no violation in any finished run, the failed ones included.

## Findings

**A paused machine used pairs with an old stamp** (`too_late`, seed 267, db8a98e). Of two machines, one was paused at 400 ms. The other went on to
508 ms, was killed, and started again. While it was starting, its heartbeats gave a grant and said that it had acted at time 0. So the first machine
caught up with nothing, and answered two uses whose leases had ended, one with a stamp of 411 ms. It took about fifty random runs to meet this.
The story `late-restart` aims at it. Its first form woke the paused machine before the others started, and found nothing in two runs. With the order reversed, it fails in three runs of three on two machines (seeds 283 to 285), and in one on three.
Seed 295 met the same sequence. [584eb9b](majority.md#a-granter-that-has-restarted) fixed it, and all six of those runs then held.

**An idle route refused a request as `overloaded`** (`idle`, seeds 210 and 215, both `greedy`). The request came a millisecond or two after the last one
had expired. Since f6f4581 a request outlasts two checks of the route, and both seeds held. One refusal remained on db8a98e, with
`--seed 232 --seconds 40 --scheduler auto --set hardware.link_success=0.3`, at 0.3% loss. Its cause was not found. The next request was accepted.

**Priorities' shares are inexact for long stretches** (`shares`). Two endless requests of priority 0.5 and 1.5 get 1 to 3 when they are alone. While other requests
come and go, 1,000 pairs have split as 542 to 468 and as 60 to 941. a5e420e stopped a very light request from moving the lane's clock. All four
stories on 97f5c97 still failed, three of them with priorities from 0.5 to 30, and one of those under timetables. The manual now states the limit, and the check was left as it is, so
`priorities` and `near-priorities` often fail. In `sim`, taking the lane's clock only for a request's first turn made a circuit's shares exact in the one case tried, and did not help timetables. No other test was run on that. [Exact shares](exact-shares.md) has the cause.

**`messages_per_request` differs between `sim` and `run` under loss,** by 42 messages in 861,000. A `run` with no fault differs too, and the traces are equal. The manual
names the exception, and `same_as_sim` allows 0.1% for this one figure.

No record showed a lost request, verdict or cancel, a reused identity, two orders or a wrong bit.

## Mistakes in the stories' first drafts

- `shares` counted 400 pairs after the first 100, and so caught the 300 or so that the first request books alone. It now counts 1,000 after 1,000, with a limit of 1.25 in place of 1.5.
- `same_as_sim` compared whole traces. Only the last record differed, which says when the engine stopped.

## Not checked

Real power cuts, full disks and separate physical machines. The stories take one to eight minutes each, so the test suite runs only their checks, on doctored records.
