# Getting round a dead relay

## The problem

When `continental`'s busiest relay dies, requests with another route should be delivered again within 300 ms, and the
p99 wait should rise by at most half. Within 1 s of any healing, throughput should be back to 90%. There is no central
node, and heartbeats on 2,090 links would cost CPU all the time, so links are checked only when something casts doubt.

## What to measure

"Delivered again within 300 ms" cannot be read as "every pair of sites". The network is saturated. With no fault at
all, a quarter of the sites that use that relay wait longer than 300 ms for their next new pair, and the worst about a
second. So `benchmarks/recovery.py` sets each figure beside a run without the fault, and also follows those sites'
total rate. It leaves out the sites that have no other route that fits, 14 of about 77.

## Steps

One run each, in `sim`, with seed 1. The scheduler changed between the second row and the third, so each row has its
own baseline, in brackets.

| Design | Median to the next delivery | Within 300 ms | Their rate, 200 to 300 ms after | p99 wait |
|---|---|---|---|---|
| A site learns of a block when its next message bounces | 320 ms (213) | 25 (46) | 69% | 1,620 ms (1,483) |
| The node that finds a link down tells the sites of the chains booked over it, and they drop their other chains there (11a6a79) | 283 ms (213) | 34 (46) | 94% | 1,502 ms (1,483) |
| It also tells whoever cast the doubt, with the changes in [second routes](second-routes.md) | 258 ms (214) | 45 (47) | 114% | 1,502 ms (1,335) |

The third row came from a small test, not from the benchmark. On a ladder of 1 ms links, recovery took 227 ms. All the
clients were waiting for ledger messages, so no chain was being booked. A retried letter started the pings, but had
passed before they failed, and only the next retry bounced, after a doubled wait. On a busy network other traffic
hides this.

## Short and repeated outages

At first a block lapsed only after three scouts had not bounced, 300 ms. That met the target for outages of a second, so we left it.
It was wrong for short ones: a relay that paused for 60 ms in every 211 was blocked again before its last block had lapsed, and a line gave
14 requests a second where 158 are usual. The measure that shows this is the service lost to each outage (`benchmarks/outages.py`), in ms:

| Design | Line: pause of 60 | Line: relay crash of 5 | Line: site crash of 60 | Ring: relay crash of 20 | `skew12`: relay crash of 5 |
|---|---|---|---|---|---|
| Blocks lapse (c4320e5) | 360 | 197 | 460 | 109 | 279 |
| The node at the link says when it works again, and requests are taken meanwhile (39f27cf) | 81 | 197 | 239 | 139 | 279 |
| An outage is not taken for a crowd (346c46d) | 70 | 78 | 127 | 83 | 272 |
| A restarted node tells its neighbours (19a97a2) | | 43 | 127 | 45 | 133 |

- The second row made the ring worse. Sites came back to a relay that was still resting its memories, took its declines for a crowd, and booked
  far ahead for the next 300 ms. The long block had hidden that. Such a decline now names a time, which holds for that route and then is gone.
  Likewise, eight missed heralds in one pause had each pushed the route further ahead.
- A crash of 5 ms cost more than one of 60, because pings never found the link down. The dead chains stayed in the calendars until their times, and lost
  letters waited for their timeout.
- Pings on a link that is down come after a sixteenth of the outage so far, between 2.5 and 50 ms. So waiting for one adds at most 6% to a long outage, and a
  link that is dead for good costs what it did.
- A site used to retry all its ledgers at each block. Doing so at each end of a block too took `continental` under 200 relay crashes from 129
  message-hops a request to 144. Retrying only those that went that way gives 100 (d064e93), and 19,037 requests a second against 18,318.

What is left on `skew12` is the route's own length: about 90 ms to fill the line again. A site's crash costs about 280 ms there beyond its length, against
80 for a pause; we take the difference to be the round trips of reconciling.

## Figures, as documented at 93af058

On a line of four 1 ms hops, a relay's pause of 60 ms costs 90 ms of service, and a crash
of 60 ms costs 86 ms. `python benchmarks/outages.py` prints these and others.

These figures are from `python benchmarks/recovery.py`: `continental` in `sim`, seed 1, one run each, compared with a
run without the fault. They are in simulated time, so the machine does not matter.

The busiest relay dies for good at 2 s. All 36 pairs of sites that were using it have another route that fits. For those:

| | No fault | Relay dead |
|---|---|---|
| Pairs delivered 0 to 100, 100 to 200 and 200 to 300 ms later, against their usual rate | | 62%, 51%, 77% |
| Time until a pair begun after 2 s is delivered: median, worst | 151 ms, 525 ms | 219 ms, 813 ms |
| Those that have such a pair within 300 ms; the others are queueing | 35 | 29 |
| p99 wait of all the network's requests submitted from 1.7 to 3 s | 792 ms | 798 ms |

| Outage of 1 s | Throughput at its end | 0 to 200 ms after healing | 200 to 400 | 400 to 600 | 600 to 800 | 800 to 1,000 |
|---|---|---|---|---|---|---|
| A partition across the middle | 94% | 99% | 96% | 98% | 99% | 101% |
| One relay in five killed | 73% | 85% | 96% | 96% | 97% | 100% |
| One site in five killed | 76% | 87% | 95% | 98% | 99% | 101% |
| Every node killed | 0% | 23% | 81% | 94% | 97% | 97% |
