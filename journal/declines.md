# Declines: held starts, paced routes, and two ends that book each other

## The problem

A node with no room declines a booking, and names a start that would do. That works where declines are rare. Three cases showed
what happens where they are not.

- **A storm.** At c4320e5, the explorer's case 92511699 had 979,000 declines for 3 requests, and took 41 CPU seconds. Its sites
  have ten times their relay's memories. All who were declined were sent to the same gap, and all but one were declined again.
- **A large request.** A request had at most 16 chains under way, so `many-memories` took 51 ms for 1,000 pairs, where its
  hardware needs 4.8. Without that cap, a request sent a burst of bookings that its relay declined all at once.
- **Two ends.** On a line whose sites have four memories, 24 clients at one end got 135 requests a second. With 12 at each end
  they got 82.

All figures are from `sim`, one seed each. 4cd1df7 and 2dedbcc have the variants behind variables. In 2dedbcc,
`GAP=1 PACE=1 SUM=1` is nearest to what was kept.

## Held starts

A relay books the start that it names, until the booking has had time to come back. The next one to be declined is then told
of the next gap. An end holds nothing, because a booking from elsewhere would jump its queue. The *small relay* below has
3 memories, between sites of 200 with 100 clients.

| | Small relay: per s | Declines a request | Message-hops a request | `crowd300`, per s | `continental`, per s | Message-hops a request |
|---|---|---|---|---|---|---|
| c4320e5 | 150 | 13.5 | 47 | 1,775 | 21,265 | 83.7 |
| 2dedbcc, nothing held (`HOLD=0`) | 290 | 3.5 | 24 | 2,205 | 25,835 | 76.1 |
| 2dedbcc, held | 320 | 0.8 | 19 | 2,151 | 25,930 | 76.0 |

Holding pays only where one relay is far too small, and it may cost `crowd300` 2%. We kept it because that is where the storms were.
It sends no message. Its CPU time on `continental` is below the [noise](late-rounds.md#the-options), and it is not among the 30 functions
whose cost grew most. From the third decline in a row, several nodes are probably full, so a booking backs off by chance instead.
The explorer's case now has 180 declines. It had fallen to 498 before starts were held, so the small relay is the better test.

## A request's chains

A request may have as many chains as keep its routes busy: a chain's life from booking to verdict, over the time that it takes of
the fullest node. `many-memories` now takes 5.9 ms. The rest is the booking's lead, the verdicts' crossings, and whole slots.

More chains finish a large request sooner, and keep others waiting. Here one request for 1,000 pairs shares a line of one
relay with small ones, which take 40 ms alone.

| | Large, ms | Small, ms | Declines a pair |
|---|---|---|---|
| 16 chains (c4320e5) | 2,146 | 56 | 0.01 |
| 1.5 times what fills the route | 875 | 202 | 0.91 |
| And the relay names its first gap, even before the start (`GAP=1`) | 514 | 122 | 1.13 |
| Or the end paces the route (`PACE=1`) | 672 | 172 | 0.42 |
| Both, waiting for the longer of pace and crowding | 508 | 124 | 0.62 |
| Both, waiting for their sum (`SUM=1`) | 514 | 116 | 0.25 |
| The same with 1.2 times, as kept | 502 | 108 | 0.22 |

A route is *paced* when its end starts chains no faster than its fullest relay could take them. Pace and first gaps together gave
`crowd300` 4% (2,065 to 2,151), and changed `continental` by under 1%. The first gaps are not free: with link success 0.3, they
raised `crowd300` from 479 to 511 a second, but also from 3.3 to 5.4 declines and from 60 to 65 message-hops a request.

- Pacing by the far end too kept `many-memories` from filling its empty memories at once, and it took 6.2 to 6.7 ms. Only relays count.
- Allowing a burst of seven chains brought the declines back: 0.46 a pair here, and 0.80 on relays of four, against none.
- A paced relay declines nothing, so it never raised its price, and traffic no longer moved to a slower route. A node that is
  70% booked now counts as contended.
- **An earlier gap broke a promise.** A restarted end must leave its memories alone until its old leases are over. A named start had
  always been later than the one declined, so nothing checked it against that time. The audit of an existing test caught a
  half that was loaded over. Both ways of placing a booking now check it, and the case has its own test.
- Under `greedy` no calendar keeps chains apart. There the same formula cut one test's pairs from 115 to 14, so a request has as
  many chains as its smallest node has memories, and at least 16.

## Two ends

The end with the longer queue [books for both](booking.md#who-books). But two equal ends each fill their own calendar and decline
the other. Their requests then wait in the calendars, and neither queue grows. The tie must be broken by the nodes' numbers, and the
question is when.

| The higher number gives way | 5 relays, sites of 4 | 2 relays, sites of 2 | `continental` |
|---|---|---|---|
| Never | 82 | 84 | 25,930 |
| If the peer has any queue (`TWO=1`) | 95 | 132 | |
| After it has put off the peer's booking by half a beat (`TWO=2`) | 128 | 117 | |
| In either case (`TWO=3`) | 128 | 138 | 25,684 |
| After each has put off the other, and then while the peer has a queue (kept) | 128 | 138 | 25,858 (4604890, all 12 s) |
| All 24 clients at one end | 135 | 136 | |

Putting off alone is the wrong sign on `continental`: a crowded site does that to all its peers, and it is the one that should book.

Two ends that share a full *relay* still book separately. On relays of four memories they get 270 a second, against 313 from one end.
