# Trains: fewer messages, and no more speed

## The problem

A request on `continental` takes 78 message-hops, and [nearly all of them buy something](what-a-chain-costs.md). But traffic is uneven, so several
chains between two sites could share them. From traces we expected trains of four to leave 56 to 68% of the hops, and to make `run` 1.25 times as fast.

We built them, and they gained nothing that we could measure. They also lowered the simulated rate and lengthened the waits, so they were taken out.

## What was built

The chains of a *train* had one route, start and expiry. They shared the booking, each round's herald, the leases, second commits and confirms, and all timers.
Each kept its own identity, tries, correction and verdict, so the traces and the auditor did not change. Messages named their chains by a bit mask.
A lone chain was a train of one, and gave the old traces to the byte on `demo` and `crash8`.

c5ed618d has the Spin model, in which a relay may hold a lease back for ever. It finds a broken promise if an abort, a lease on a herald or a confirm counts for
the whole train. 792c5a55 has the protocol, and e748f6d1 has every variant below behind variables that start with `T_`.

## How to form a train

These are audited runs of `sim continental` for 3.5 s, with seed 1 and one run each. Unless a row says otherwise, it has `MOST=4 PART=0`:
up to four chains, which a node takes or declines together. A *gathering* lane waits up to 40 ms for more chains, but no longer than its chain would have waited anyway.

| Variant | Requests a simulated second | Hops a request | p99, ms | Chains that are alone | Declined chains a request |
|---|---|---|---|---|---|
| No trains (`MOST=1`) | 26,783 | 79.1 | 785 | all | 0.30 |
| Only chains that wait and fit at the same start (`DELAY=0`) | 25,742 | 68.2 | 875 | 66% | 0.51 |
| That, with three at most | 26,048 | 69.4 | 865 | 67% | 0.44 |
| The same, and no relay holds a lease for a late round (`HOLD=0`) | 26,188 | 72.3 | 841 | 71% | 0.43 |
| Two at most | 26,424 | 71.6 | 828 | 71% | 0.39 |
| Four, and a train may overbook by a memory for each further chain (`OT=16`) | 25,424 | 65.4 | 955 | 59% | 0.54 |
| Four, and relays overbook by two (`OR=32`) | 26,148 | 69.4 | 864 | 67% | 0.41 |
| Gathering (`DELAY=1 W=.8 E=.3`) | 24,781 | 63.2 | 959 | 55% | 0.64 |
| Gathering three times as long, up to 75 ms (`G=3 W=1.5 PACE=0`) | 23,796 | 60.6 | 1,020 | 48% | 0.70 |
| Gathering, but no train through a relay with a surcharge over 2 (`TR=2`) | 25,462 | 68.2 | 908 | 65% | 0.51 |
| That, and a node takes as many chains as fit (`PART=1`) | 25,574 | 70.0 | 873 | 69% | 0.39 |
| Or with up to six (`MOST=6 SHARE=.75`) | 25,094 | 68.5 | 931 | 66% | 0.60 |
| Gathering, and no train through a relay with any surcharge (`TR=.1`) | 26,652 | 75.4 | 812 | 86% | 0.36 |

Some thirty other settings lay near the same line: about 1% of the rate for each 3% of the hops.

- **Half of the chains stay alone.** Over a quarter of the clients share their two sites and kind with at most two others. One chain in five fails, and its retry leaves its train.
- **Wide bookings pack badly.** Four chains need half of a relay at once. The lanes that have several chains waiting are just those whose nodes are full.
- **A train is as late as its latest chain.** If relays do not hold leases back for it, it falls apart on the way.

## What it did for speed

`run continental` on 32 cores, six times in turn, with a new seed for each round:

| Variant | Requests a wall second: median and range | CPU a request, µs: median | A simulated second | p99, ms | Slowest 1% of clients, a second |
|---|---|---|---|---|---|
| Trains of one | 30,656 (22,339 to 34,481) | 1,084 | 26,856 to 26,912 | 784 to 813 | 1.1 to 1.2 |
| `DELAY=0` | 31,453 (30,726 to 32,829) | 1,064 | 25,820 to 25,916 | 856 to 889 | 1.0 |
| Gathering | 31,150 (29,483 to 32,485) | 1,096 | 24,772 to 24,854 | 972 to 1,040 | 0.8 to 0.9 |

Trains of one are not free either. On `generate continental --scale 0.125 --seed 7`, built with `-O1`, `benchmarks/instructions.py` counted 532,000 instructions a request
without the code for trains, 551,000 with trains of one, and 539,000 with `DELAY=0`.

## Where the estimate went wrong

It grouped chains that had loaded within 20 or 40 ms of each other, as if they could have loaded together. The calendars had spread them out because they could not.
It also took the cost to follow the hops. But a node's turns are [set by its links](a-cheaper-turn.md), so whatever lowers the simulated rate makes each request
bear more of them. Trace records, the audit and most of a site's work belong to a pair, and no train shares them.

Forming the groups in the scheduler alone, with the old messages, would have shown the loss of rate before any of the protocol was rewritten.

## Without trains

| Change | Requests a simulated second | Hops a request | p99, ms |
|---|---|---|---|
| None | 26,783 | 79.1 | 785 |
| A site fills its calendar half as far ahead (`HOR=.5`) | 26,934 | 78.2 | 800 |
| Twice as far | 26,606 | 79.8 | 820 |
| Extra tries may overbook by two memories (`TRY=32`) | 26,551 | 80.0 | 801 |
| Late rounds may overbook by four more (`TOL=64`) | 26,798 | 79.0 | 799 |

None was kept. One small thing was: a site remembers which route set served a peer's latest terms (`scheduling/recent_terms.py`). Asking the planner for each request had 2.3% of
the samples of a `run`. That was not timed by itself.

## Not tried

- **Shared spare tries.** A load would get its chain only after the herald, which changes what names a link pair for the auditor. They would help only the third of the chains that are in trains,
  and make their bookings wider still.
- **A higher price for each node of a route** (`_PER_NODE`), and peer messages by routes of fewer hops where there is time to spare. Since 18% fewer hops gave so little, we expect little of these.
