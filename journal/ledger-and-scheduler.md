# Parting the ledger from the scheduler

## The problem

The ledger keeps the promises, and the scheduler is a heap of heuristics that we change every week. Yet `PeerState` owned an `Admission`, held a lane, and called the scheduler in nine places.
One `Job` had some 30 fields, which the ledger, the notifier, admission and the fair queue all wrote. The scheduler tested `by_circuit` wherever chains and circuits differ.
So nobody could change one part of a site without reading all of it, and the next step, making a site quick, needs several people at once.

## What we did

| Before | Now |
|---|---|
| The ledger calls admission and the scheduler. | It tells a `LedgerListener` of eight kinds of event. `PeerSchedule` listens, and decides what follows. |
| One `Job` | `Job` is the ledger's record, `Told` the notifier's and `Flow` the scheduler's. |
| The replica has seven fields for the scheduler's load. | It carries two `Load` records and reads neither. |
| `Endpoint` also answers new requests and builds each peer's state. | `Intake` and `Peers` do. |
| `RouteSet` is the set for chains, and circuits override it. | It is the interface, with `ChainRouteSet` and `CircuitRouteSet` beside each other. |
| The scheduler also chooses a request's route set. | `SiteOffers` does. |

A contract of `lint-imports` forbids the ledger and the agreement to import scheduling or routing, even indirectly. The layers already forbade the reverse.

No `by_circuit` is left in the protocol. Most tests became a field or a method that names the real difference, such as `books_early` or `skips_lanes`.
Three places still ask for the kind, because they hand a booking to one of two owners: `enqueue` and `hands_to_circuits` in the scheduler, and the endpoint's choice of a manager. `PassKeeper` also cuts the two kinds to a pass in different ways.

## Options

**A list of events, which the endpoint drains, in place of a listener.** It would have no virtual call. But the applications hear of a verdict in the same turn, and a client then asks again at once.
Admission must have heard of the old request's end by then, so the list would have to be drained in the middle of the ledger's code. We rejected that on paper. A listener costs three indirect calls for a request at each site, and one for each update.

**A slot on `Job` for the scheduler's record.** That saves a look-up for each event, but either its type is unknown or `Job` imports the scheduler again. A map by identity keeps the ledger free of it.

## What went wrong

The first listener took for granted that an open request has a flow. With the guard against entering a request twice removed, a site then died of a `KeyError` before the test could see the double entry.
A ledger that is wrong in some way should not also stop its site, so the listener now passes over such a request.

## How we checked

The traces of `sim` were the same to the byte after each of the two steps. We compared 14 scenarios, with crashes, wiped disks, loss, circuits, a switch, priorities, overload, a schedule and rules of one's own, and the explorer's first 240 cases.
The six shorter scenarios gave the same traces interpreted too.

## What it costs

These are the instructions of a whole `sim` command, under Valgrind, for 3 s of `continental` at scale 0.06. It delivers 11,751 requests with 8,869 million instructions. Both builds of a row were compiled at `-O1`.

| Change | Million instructions |
|---|---|
| The two steps above, mostly for the map of flows | +13.7 |
| The scheduler returns at once if its queue is empty, which it is after most events | -11.8 |
| A stream counts its entries in `i64` | -14.4 |

So the main job is about a thousandth cheaper than before. `benchmarks/instructions.py` gave 467,818 a request before the two steps and 469,486 after, but it did not show the second row's gain. A difference of two runs is too rough for so little.
