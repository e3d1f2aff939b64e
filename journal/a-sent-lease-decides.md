# A sent lease decides, and an end that has not heard asks

## The problem

Outside clients' records showed pairs that one end used and the other was never offered, with no fault at all: 30 of 91
when a request of 40 pairs was cancelled under way. The auditor passed those runs, because the other end did still hold
its half. The built-in clients never cancel and rarely meet a deadline, so no run of our own had shown it.

`EndRole._open` checked three things that only its own end knew: that the request was still open, that `hold_ms` of the lease
remained, and that it had heard. The first two differ between the ends for a whole crossing of the network. The third failed
whenever one message was lost, since nothing was ever sent again.

## What changed (7448795)

Everything that one end alone knows now acts before its lease leaves, when an abort is still allowed. Afterwards only
hearing and the window count. One exception looks like a breach and is not: an end whose own confirm cannot be in time does
not open. It sends no confirm and answers no query, so the other end cannot open either.

Reading the code turned up a fourth cause that no report had named. Under `greedy`, a deadline cuts the lease short of the
timetable, so a commit that forms just before the deadline reaches only the nearer end. We weighed three cures on paper:

| Option | Why not |
|---|---|
| Let leases run past the deadline | A greedy chain may take a memory's whole life, so a pair could open seconds after its deadline. |
| Let the gates refuse when it is late | Two gates on one link decide at different times, and have both contributed already. |
| Move every node's `ready` time forward by the cut | Where the cap on tries makes one link's `ready` early, no chain could ever finish. |

We chose to give each node its own last moment. The opening time is a maximum of (a node's time + its delay to the
opening), so each node can work out that delay from the timetable, and it leases or swaps only while the delay still fits.

## Asking

If either end has the commit, both have leased and every swap is done. So the other end can always answer in full, and relays
need keep nothing. If neither has it, the pair opens nowhere, which costs time but no agreement.

| Option, on paper | Cost on a clean network | Verdict |
|---|---|---|
| Send each commit and confirm twice | Every commit and confirm, on every hop, once more | Leaves about 4% of 4% one-sided at 1% loss: 16 in 10,000. |
| Acknowledge hop by hop | A message and a timer for each hop | The main job is bound by CPU. |
| Resend the lease, and let the nearest relay answer | Every relay keeps every chain until its expiry | Would halve the round trip. Not built: nothing in the measurements below needs it under the calendar. |
| Query the other end when the timetable says that the news is overdue | None | Chosen. |

An earlier note ([second routes](second-routes.md)) ruled out asking because it takes two crossings. That holds for
`continental`'s long routes, and we had wrongly taken it for every network.

Queries do not wait for an answer. About 16 are spread over what is left of the window, so a short window still gets
several, and a chain that died silently costs a bounded number. An end keeps its finished part until the lease expires, in
the table that it is in already, and the periodic sweep drops it.

Void pairs for 10,000 delivered, on four hops of 1 ms at 1% loss, seeds 1 to 3. Each was one-sided or, before, sometimes
given up by the sequencer.

| `fade_ms`, scheduler | `leased` at 2da377c | now | `confirmed` at 2da377c | now | `measure` at 2da377c | now |
|---|---|---|---|---|---|---|
| 1,000, calendar | 417 to 446 | 0 | 777 to 849 | 0 | 456 to 490 | 0 |
| 1,000, greedy | 376 to 386 | 0 | 757 to 791 | 0 | 416 to 424 | 0 |
| 50, calendar | 458 to 540 | 0 | 907 to 1,088 | 0 | 456 to 490 | 0 |
| 50, greedy | 463 to 569 | 2 to 8 | 883 to 901 | 14 to 23 | 390 to 424 | 0 |

Greedy's timetable gives only the latest time, which is next to the close of the window. So a greedy end starts to query at
twice its own delay to the opening, and may query a chain that is merely slow. We did not trace the remainder in the last
row; the likely cause is chains that finish too near the close for a round trip.

## What it costs

1.5 s of `continental` in `sim`, seed 1, one run each, on 7448795 and its parent with the same choice of routes:

| | Requests per simulated second | Messages per request | Timers set per request | Queries and polls |
|---|---|---|---|---|
| Before | 20,797 | 86.2 | 55.8 | |
| After | 20,913 | 86.3 | 52.0 | 0 |

We expected a timer more for each half, and got fewer. A half used to set its alarm for the expiry, move it to the opening
time, and move it back. Now it sets the opening time first, which is also when it would notice that something is overdue.
Confirms rose by 1.2% per request, probably because more second copies fit now that the hold need not be left.
