# Choosing whether to pool

## The problem

Circuits were pooled at a relay with three sites or more, links of a chance below 0.4, and a site with fewer memories than peers. So five sites round a switch got 872 pairs a second at a chance of 0.39, and 261 at 0.40.
Against a slot model in which the relay joins any two halves, 25 of 40 drawn switches were over a tenth short.

Each site also guessed whether it was alone. Its first circuit assumed so and kept its memories for a second, which was the switch's slow start.

## What decides it

We drew 160 stars of 3 to 7 sites, with any memories, links, ticks and kinds of request, and ran each with pooling forced and with it forbidden.

| Who wants pairs | Pooled over unpooled |
|---|---|
| Every two sites | 0.54 to 5.2 |
| Half of the pairs of sites | 0.82 to 4.5 |
| One site with each of the others | 0.79 to 1.56 |
| Pairs of sites that share no link | 0.33 to 1.03 |
| One pair of sites | 0.45 to 0.99 |

The chance of a link alone predicts little. Pooling loses where no link is shared, and where a site's half waits through a tick for its claim and the links are good. It wins where memories are too few to divide.
So the answer depends on the traffic, which the map does not show and no site sees. The relay sees all of it.

## The design

The relay keeps the pairs of sites whose circuits have lately crossed it. It rehearses those that share a link, both ways, in one small model that follows only memories, so that its errors are alike on both sides.
The unpooled side draws the circuits' ages and divides each node's memories as the nodes do. That is where those circuits lose: the oldest seldom make a matching.

The relay then closes every circuit of the wrong kind, and the abort's cause tells the sequencer what to book. That needs no new message, and closing is always safe. A lost abort costs one circuit.
An answer stands for eight base timeouts unless the crowd grows by half, which bounds both the rehearsals and the changes of kind.

We did not build the simpler design, in which each site counts its own peers. A leaf that shares only the far site's link cannot know that, and a lone pair of sites that once fell short by chance would have pooled for good.

| On the 160 stars | Over the better of the two, geometric mean | More than a tenth below it | Over unpooled |
|---|---|---|---|
| The relay decides | 0.987 | 5 | 1.28 |
| The same, and a pooled route books only after 64 missing pairs, not 16 | 0.996 | 4 | 1.30 |

With very good links, two pairs of sites can keep in step for a while, and the other circuits then get nothing. Those took their routes for crowded and booked turns, which cost one star a third of its rate.
Three of the four that remain run timetables or unpooled circuits where pooled ones give 1.2 to 1.5 times as much. In the fourth the rehearsal is nearly level, and pooling loses 16%.

## Timetables

The relay can only choose between circuits, so the planner must first prefer those to timetables.

- **Wherever pooling would pay if every two sites asked.** This put requests on circuits where no link was shared. Three pairs of sites at one relay then lost their shares by priority.
- **Wherever it pays for the scenario's own clients.** That mends the shares, but also takes clients that leave the switch idle and would be served sooner by timetables.
- **Only if those clients want more than unpooled circuits give (kept).** It changed little on 120 stars with slow disks and small requests, because the usual choice takes circuits in most of those anyway.

Outside programs are not in the scenario, so their requests go by the usual choice, and the relay pools them if that takes circuits.

## What is left

The rehearsal takes every pair to be wanted. On those 120 stars the rate is 1.11 times that of 0.5.0, but five lose over a tenth. Three lose 12 to 16% with clients that mostly wait for their disks.
The worst loses 39%: the rehearsal rightly prefers unpooled circuits there, but they take their route for crowded and book turns, which it does not model.
The relay could weigh each pair of sites by the share of the time in which it has a circuit. We did not try that, because circuits that take turns would look idle, and so never be pooled.
