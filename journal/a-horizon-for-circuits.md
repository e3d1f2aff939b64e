# A horizon for circuits' bookings serves no more clients

## The problem

With swaps of 0.5, `continental` delivers about 3,800 requests a simulated second, and 1,000 clients get nothing. The aim was 4,500 and 500.
A circuit may book any time ahead, so a wide one finds the calendars full for seconds. In a central model it had helped to limit that: to 100 ms, plus a fifth of the oldest request's wait.
[An earlier try](booking-circuits-in-a-crowd.md) had lost, but the scheduler has changed since.

## What was tried

In b1c92e67, a circuit whose start lies beyond its horizon stands aside until it does not, and then looks for room afresh.
Each cell is one audited run of `sim`, and has the requests a simulated second and the starved clients. Differences of 100 a second, or 70 starved, are noise on `continental`.
The mesh is `generate continental --scale 0.25 --seed 31`, and the grid is `generate grid --rows 8 --columns 7 --clients 800`.

| Variant | `continental`, seed 1 | Seed 2 | Mesh | Grid |
|---|---|---|---|---|
| **No horizon** | 3,751; 995 | 3,821; 1,017 | 2,634; 266 | 865; 91 |
| A: two base timeouts, plus a fifth of the wait | 3,798; 1,095 | 3,814; 1,104 | 2,631; 269 | 935; 132 |
| A, and it looks again within four base timeouts | 3,649; 1,060 | | | |
| That, with a tenth of the wait | 3,880; 1,100 | | | |
| That, with two fifths | 3,777; 1,024 | | | |
| B: a pause holds back a request that was left out, like any other | 3,977; 996 | 3,865; 1,082 | 2,618; 256 | 870; 91 |
| A and B | 3,874; 1,120 | | 2,674; 271 | 945; 113 |
| A and B, and each booking is for one pair | 4,067; 1,307 | | 2,779; 308 | 1,010; 194 |

The horizon starved more clients in every run, so none of this was kept. We think that narrow circuits fit within any horizon, and take the room that a wide one would have booked.
The last row only imitates booking one nested attempt at a time. Booking each level's own memories needs a new kind of demand in the calendars, and was not built.

## Who starves

We looked at the run with two fifths. About 230 of its starved clients were on routes that mostly took chains, which no rule for circuits reaches.
Nearly all the others had routes of eight hops or more, or sites that got no pair at all. On routes of 10 to 12 hops, the sequencer loaded a memory for only one booking in 14.

Joining the ends last, which would let long `confirmed` routes nest, is still untried.
