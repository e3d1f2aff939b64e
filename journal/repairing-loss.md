# Repairing loss below the chains

Which messages are repeated, and how a repeat leaves, has since changed: see [cheaper repeats](cheaper-repeats.md).

## The problem

A chain of 12 hops takes about 90 message-hops, and almost any one of them ends it if it is lost. At 1% loss `skew12`
fell from 222 requests a second to 54, with 39 one-sided pairs to 295 delivered. At 0.1% it already fell to 125. The aim was 85% of
the rate at 1%, at most 1 pair in 2,000 one-sided, and no cost on a clean link.

`skew12` delivers only 1,100 pairs in a run, so one one-sided pair is too many. That made the first 200 ms of a run, when no link
knows its rate, the hard part. All figures are from `sim`, with `benchmarks/loss.py`.

## One layer, not one fix for each message

Heralds, leases, bookings, aborts, confirms and letters would each have needed a timer and a rule of their own. A number on each message
gives gap detection and the loss rate for all of them, and the chain logic did not change by a line. The number takes the place of the
event queue's own serial number, so it costs no memory. Messages stay shared and unchanged, as a forwarded booking needs.

A clean link keeps no copy of what it sent. A ring of 256 messages on each of 4,180 ports would have made every send free a cold
object; we did not build that. The price is that a link's first burst is not repaired.

The layer drops only its own repeats. A first sending always gets through, unless a repeat has stood in for it. So a neighbour that restarts
just behind its old numbers cannot be silenced, and what `channel.duplicate` doubles still reaches the layers above.

## Asking again, repeating, or both

`skew12`, on 11bc994 with one constant changed for each row. The 1% columns are over 40 seeds and about 43,000 pairs. "Cuts" cuts every link
for 2 ms once a second, which also loses all that is in flight; one seed. The clean rate is 222.

| Design | Rate at 1% | One-sided | Message-hops a request | Rate under cuts |
|---|---|---|---|---|
| Neither (c4320e5; one seed) | 54 | 39 of 295 | 251 | 86 |
| Repeats only | 198 | 1 | 241 | 96 |
| Both | 220 | 7 | 223 | 174 |
| Both, with no extra repeat of leases and confirms | 220 | 64 | 194 | |
| Both, and a link repeats only after a loss of its own | 220 | 51 | 222 | |
| Both, with repeats at once | 220 | 4 | 222 | |
| Both, with repeats 1 ms apart and not 0.25 | 219 | 10 | 223 | |

- I expected repeats alone to be enough against scattered loss, and looked for a bug when they were not. Two copies leave 1 in 10,000. But
  when that one is a letter, the ledger takes nothing that follows it until its own retry, 170 ms later, and dozens of chains are
  aborted for want of their requests. Asking again closes the hole in one link's round trip.
- Repeats do nothing against a burst, however they are spaced within a timetable's margin. So a gap of three or more does not count
  towards the rate, and warns nobody.
- Repeats sent at once do slightly better here, but only because the simulated channel loses each message independently. We kept the spacing.
- Asking again has a cost of its own: a message that comes late can make a commit late for one end only. Under cuts, 4.7% of pairs were one-sided,
  against 3.6% with no repair, at twice the rate.

## Learning quickly

If each link must lose a message before it repeats any, 24 ports lose 24, and some are commits. Starting every link with repeats would cost messages on a
clean network. So a loss is a warning to the links nearby, which assume 1% for their first 768 messages. Age is counted in messages, so a quiet
link does not forget, and a link that has already sent 4,096 repeats nothing on a warning. The cost to a clean link is bounded for the node's life.

Runs of `skew12` at 1% with any one-sided pair, on f630539 and d2c4a84:

| Design | Runs |
|---|---|
| A warned link repeats leases and confirms only | 13 of 100 |
| It repeats everything | 8 of 100; 11 of 150 |
| The same, with warnings over 12 hops and not 4 | 6 of 100 |
| Four hops, and three copies of everything | 1 of 150 |
| Four hops, and heralds are repeated as often as leases (d2c4a84) | 1 of 150 |

I had blamed the start for all of them. Their times showed that half came later: a herald lost twice and then asked for, whose chain
went on some milliseconds late. The last row sends fewer messages than the one before it. Twelve hops would reach all of `continental` from one short
cut on a quiet link, which looks like a scattered loss.

## What it costs

On a clean `continental` the messages are the same to the last one. CPU in `sim` rose by 0.5 to 3.5%, 2% on average, in four pairs of runs that shared one core.
I blamed the look-up of the port for each message, and tried a flat table of expected numbers (52bc890). It saved under 1%, which five such pairs
could not tell from nothing, so it went out again.

Under loss the price is messages: 2.7 times as many at 1%. The warning is the weak spot. With 1% loss on only one link in twenty, nearly every link is within four
hops of one, and a run of 4 s sends 1.8 times as many. That ends as each link passes 4,096 messages. With 1,024 (11bc994), `skew12` at 0.1% loss had a one-sided pair in two
runs of three; now it has one in 4 of 50.

## What it hides

With the layer on, 5% loss left four tests without the one-sided pairs that they were about, and the explorer would seldom have lost a
lease. `protocol.link_repair = false` gives those tests the channel that they had, and half of the explorer's cases use it.

It also exposed a difference between the engines. `run` worked out when a message was sent from its link's usual delay, so with jitter it let through one
that was sent just before its receiver's restart. Frequent pings made that likely, and a datagram now carries each message's delay.

## In detail, as documented at 93af058

- The sender sends those messages again, if they are less than a base timeout old. This repairs a burst, unless it
  is the link's first: only a link that expects loss keeps what it has sent.
- The reports tell the sender its link's loss rate. It then repeats each message unasked, as often as that rate calls for,
  because most cannot wait for a round trip. Repeats are 1/200 of a base timeout apart, which is 0.25 ms by default.
  At 1% loss a herald, a lease or a confirm is sent three times, and anything else twice. The receiver passes on only one.
- The first scattered loss that a node sees is a warning to the nodes within four hops. Their links repeat too, until they have
  sent enough to know their own rate.
- After 4,096 messages without a loss, a link counts as clean again.

From `python benchmarks/loss.py continental clean,0.1%,1%,5%,few-1%,cuts 1 duration_ms=4000 warmup_ms=1500`, in `sim`. Each run
delivers over 90,000 pairs. No client starves, except that under the cuts 4 of the 5,000 get nothing in the 2.5 s that count.

| Channel | Requests, against a clean channel | One-sided pairs | Message-hops per request |
|---|---|---|---|
| Clean | 100% | 0 | 76 |
| 0.1% loss | 99.8% | 0 | 167 |
| 1% loss | 99.3% | 0 | 206 |
| 5% loss | 98% | 0 | 329 |
| 1% loss on one link in twenty | 100% | 0 | 138 |
| Every link cut for 2 ms, once a second | 94% | 166 | 158 |

## A storm of reports

The explorer found a case that never ended, in which an end sent thousands of leases at once over a link with jitter. Numbers
then arrive more than a window apart, so the receiver keeps starting a new sequence. Each time it abandoned its list of gaps
but left that list's timer running, so every gap in it was reported as lost. A burst of 4,000 messages caused more than 4,000
reports, which were a burst in their turn. The timer is now cancelled with the list.
