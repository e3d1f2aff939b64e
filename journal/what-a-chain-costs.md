# What a chain costs, and three ways not to make it cheaper

## The problem

A request on `continental` takes 76 message-hops, and we thought that about 45 of them carry the Rules. We also expected a chain's objects and timers to be
a good part of the cache misses. These counts are from counters put into a compiled copy, over 3 s of `sim` at c078a88.

| Hops a request | Message | Could it go? |
|---|---|---|
| 18.3 | Heralds, of which 1.6 in later rounds | No. Each side must hear that the other loaded. |
| 12.2 | Leases and commits | No. |
| 9.9 | Bookings | About 2 belong to declined chains. |
| 8.7 | Second commits | They take a relay's crash from 1.5 one-sided pairs to 0.5. |
| 6.9 | Confirms | They are the grade. |
| 11.8 | Reports and verdicts | A client waits for each. |
| 3.8 | Acknowledgements, and requests without a booking | They already wait for a ride, unless a client waits for them. |
| 3.2 | Aborts, of which 2.0 are declines | [Telling the peer](work-per-request-at-a-site.md) saved a third of the declines, and did harm elsewhere. |
| 0.8 | Prices, pings and queries | |

A request also sets 45 timers, of which 23 fire, and writes 55 trace records. So the 45 hops were an underestimate: 49 are heralds, leases, confirms, reports and verdicts,
and 8 more are the bookings of chains that run. All but about 5 of the rest buy something that we must not give up.

## What was tried

The last two are Cachegrind's counts on `generate continental --scale 0.125 --seed 7`, with a last-level cache of 256 KB, so that a node's turn starts cold.

| Idea | Gain | Why it went |
|---|---|---|
| No second commit where the other end's confirm can be sent again in time, by a disjoint route | 0.9 hops, or 0.6 if half the late rounds are allowed for | That takes three crossings, so only short routes have the time, and their copies are short too. It adds a search for each timetable. |
| Relays' roles and all sides outside the garbage collector, and a side keeps a lease's four numbers in place of the message | 1% of the instructions, and no misses | Unlinking from the collector's list had 280,000 fewer misses, but the larger sides had as many more. A dead node's roles would need taking apart by hand. |
| All of a node's herald timeouts share one timer, which removes most of 18 entries a request from the event queue | 2.0% of the instructions, for 0.5% more misses | Under `run` a turn costs its misses, and the shared table is three more lines. |

We had expected a third of the second commits to go. They are long exactly where there is no time to ask.

In a profile of `sim continental` after its warm-up, the roles and sides have 14% of the samples, nearly all on the first read of an object in a turn. A role and its two sides are
about eight cache lines, and a relay needs them in five turns. Reusing them would save their allocation and not those reads, and the second idea shows how little the allocation is.

## What was not built

- **Standing bookings.** One message for several chains helps only where several are booked at once, on one route. On `continental` a pair of sites makes
  15 requests a second on average, each of which rides its own booking. To hold one back for the next would cost its client that wait.
- **More waiting for rides.** At 1% loss, delaying one ledger update in fifteen by a link's round trip [cost 0.7% of the rate](cheaper-repeats.md).
