# Who is let in under overload

## The problem

A ledger counted its open requests, and always let eight in. With 100 pairs a request, `crowd300` refused nothing, and 89%
expired: all entered together, shared the route, and came too late together. A refused client also had no claim on the next
place. At a site with a quarter of all clients, the same few dozen were refused for 12 s, while those just served got in again.

## The design (5295fe2)

Capacity is shared at relays that a site cannot see, so each ledger measures its own. The rules are in
[Scheduling](../docs/scheduling.md#refusals). These other ways were weighed on paper only.

| Other way | Why not |
|---|---|
| Count pairs, and answer at once | An idle ledger has no rate to judge a burst by. It must refuse what would have fitted, or accept all. |
| Accept everything, and serve the earliest deadline | Acceptance is a promise on two disks, so nine tenths of the writes would be for requests that expire. |
| One waiting list for a site | Overload towards one peer would refuse requests to all others. Seniority raises a request's limit instead, which works across ledgers and sites with no message. |

## What broke it afterwards

The first version passed the grid that it was tuned on. Each fault below showed on another workload. Figures are from `sim`
with one seed, unless a range is given, and the scheduler changed between the rows.

| Seen | Cause | Remedy |
|---|---|---|
| At a hot site, up to 4 clients starved. They waited 5.6 s, were accepted with 2.4 s left, and expired. | They joined the back of the booking queue. | Their first chains queue from the time of submission. None starved, and with 100 pairs and 10 s, expiries fell from 2.2% to 0.5%. |
| On a generated continent, the slowest clients fell from 0.9 to 0.6 or 0.7 a second. | The limit includes the site's queue (d22e42c), and a waiting request kept the value from its arrival. Those of the first second kept a zero, and all later ones passed them. | The present queue counts for all: 0.9 again. |
| On `skew12` with 2% loss and 20 times the clients, one end's clients were served once, the other's 26 times, and 77 starved. | Each end learned its caution from its own requests. The more cautious one got none in, and so never unlearned it. | Both ends learn from all requests: 0 starved, against 84 without. |
| After an outage of two deadlines, `line8` delivered nothing for 12 s. | The open requests all expired as it healed, with a pair just delivered, which looks like overload. | An `unreachable` refusal clears what was learned, and a request that ends long after its deadline teaches nothing: 1,700 pairs a second, of 1,710. |
| A cancel went unanswered for up to three quarters of the deadline. | It waited with its request. | The request is entered and cancelled at once. Refusing it would be cheaper, but a `submit` sent again after a reconnect would revive it. |

We misread two of these. The hot site's starved clients had been passed by later ones, and we saw only that they expired; the
stale queue was found on another network. And for the outage, we first counted simultaneous expiries once. That gave 1,320 pairs a
second, and 10 after the next change of a constant.

**One end kept out by the other's slow, steady load.** The outside check failed on a network with poor swaps: a request for
one pair, with 10 s to spare, waited 7.5 s and was refused, while the other end got a pair every 150 ms. Its site's earlier
requests had expired, so it was pausing between trials, and the forecast was above a newcomer's limit of 4% of the deadline.
We first blamed circuits, but a line of three relays showed the same under the calendar. A site with no open request now has
the full limit of 55%, if the other end's pairs have come since its own last request ended.

## What was tried and dropped

These were constants or a few lines each, and were not committed. The load is ten times `crowd300`'s capacity.

| Variant | Gain | Cost |
|---|---|---|
| Pause after a single pair's expiry too | With 120 ms deadlines, 2.0% expire, not 6.4% | Half the rate, and 689 clients starve, not 1 |
| Four free pairs in a ledger, not eight | 3.2% expire, not 6.4% | A quarter of the rate |
| An expired client keeps its seniority | None beyond noise | |
| The pause doubles with each expiry in a row | With 100 pairs in 500 ms, 37% expire, not 50% | One outage could close a ledger for 128 deadlines |
| Seniority doubles a limit at most, not trebles it | With 100 pairs in 1 s, 6.1 to 6.6% expire, not 7.5 to 8.6% | On `skew12`, 445 pairs a second, not 535 |
| Each expiry raises the caution by 0.3, not 0.1 | About a point fewer expire | Up to a quarter of the rate |

The margin mattered most. A limit of 62% of the time left, in place of 72%, took expiries with 100 pairs in 1.5 s from 5.0 and
6.2% to 3.5 and 3.0%. It also took a step of 0.1 in caution to overshoot: seven expiries at once held `skew12` at 420 to 436 pairs a
second, against 481 to 514 with half the step. We chose 65% and 0.06.

## Where it stands (44427c0)

At ten times the load, on seeds that no tuning had used, at most 3.7% expire in the benchmark's grid, and `crowd300` with 100 pairs
delivers 24 requests a second. `run` gave the same counts as `sim` with 100 pairs and 1.5 s. Two limits remain.

- **Deadlines near a request's own length.** With 100 pairs in 1 s, 5.4% expire. With 500 ms it was a fifth to a quarter, and with one
  pair in 120 ms about 5%. A ledger learns that it is too slow only from a trial, and a trial that fails is an expiry.
- **Long routes under deep overload.** The rate rises above the usual 2,200 pairs a second because short routes take the relays.
  With one pair in 300 ms, about 70 of 3,000 clients get nothing in 20 s, and with 100 pairs in 10 s, 26 of 300 get nothing in 30 s. Turns are
  even within a ledger. Between ledgers, seniority can only raise a limit up to the deadline, and it cannot slow a rival. That would need
  the relays to favour chains by their clients' seniority.

## Three wrong refusals, and one measure that did not do (674023b)

| Seen at 08233b4 | Cause | Remedy |
|---|---|---|
| After 11 requests that were too large for their deadlines, 36 of 39 small ones were refused on an idle line. | The pause could not tell a request that is too large from one that others crowd out, and only a trial could shorten it. | A site that pauses sends a check along the route and back. A node drops it if an eighth of its next base timeout is booked, or a circuit is open. If it returns, the site forgets everything. |
| A request that needs 1.5 s was refused 36 times beside two small clients. | The forecast took eight pairs to fill any route, and said 8 s. Nor was the request ever a trial, as the ledger was never empty. | With no standing queue, the forecast takes the route's own number. Open pairs of up to an eighth of a request's size do not stop its trial. |
| A deadline of 20 ms on a line that needs 37 ms was refused as `overloaded` for ever. | It had no case of its own. | It is `too_far`, by the very bound at which the scheduler would refuse to book on every route. A request for too many pairs is still accepted, since its first pairs are of use. |

We first tried to replace the caution, the pause, the trials and the turns by one measure, as CoDel has: the delay of a ledger's pairs,
by Little's law, fading while the ledger is empty. That is 73e9a9b. Each cell has the pairs a second
and the share of accepted requests that expired, at ten times the load, with closed loops and seed 5.

| Pairs, deadline | 08233b4 | One measure, fading in 2 deadlines | In 6, with fewer assumed rivals | As kept |
|---|---|---|---|---|
| 1, 300 ms | 3,233; 3.5% | 3,201; 4.2% | 3,237; 4.0% | not run |
| 10, 500 ms | 3,223; 1.6% | 2,442; 11% | 2,598; 9.7% | 3,202; 1.7% |
| 100, 1.5 s | 2,815; 3.7% | 2,375; 9.3% | 2,815; 2.2% | 2,690; 3.4% |
| 10, 200 ms | 2,698; 2.3% | 1,039; 62% | 1,081; 57% | 2,605; 3.2% |
| 100, 1 s | 2,695; 5.8% | 1,320; 38% | 2,590; 6.9% | 2,700; 6.6% |

The last column was taken before the check along the route replaced a guess from the site's own declines. CoDel sits at the bottleneck, and sees its whole queue. A
ledger sees one eighteenth of it, and nothing while it is empty. A mean delay also says little of a request that needs its slowest
pair. So the feedback from expiries stayed. Only the trial that was kept for a returning client went, at no cost that we could see.

Fading could not give the Rule either. To hold overload it had to last six deadlines, which is a minute of refusals on an idle
route. Inferring other sites' load from declines left the same gap once that load had gone. So the site asks the route.

## The thresholds, as documented at 93af058

- **A request is accepted at once** if its forecast is within a limit: what it would take in a quiet network, plus 4%
  of its deadline, plus the sites' own queue up to another 10%. The limit is at most 55% of the deadline.
- **Otherwise it waits**, neither accepted nor refused, for up to 75% of its deadline. So large requests enter a few at a
  time, and a burst is judged by how its first requests fare. If the wait is known to be too long, it is refused at once.
  A request that has waited keeps its place in the booking queue, which counts from its submission.
- **The limit grows with the time that a client has been kept out**, across refusals too, but never beyond 65% of the time that
  is left. The site knows a returning client by its key, or by its application if that makes up a new key each time.
- **A site accepts a request as a trial**, whatever the forecast, if it would be its only one in that ledger, or if all come
  to eight pairs at most.
- **If requests expire while pairs are coming**, both sites raise their forecasts, and the one that was asked pauses between
  trials. Requests that expire in an outage do not count.
- **A request for more pairs than its route could ever give in time** is taken to want whatever comes until its deadline. A
  site accepts it while it has fewer than eight requests in that ledger.

## Away at one's turn

A place goes to the longest kept out of those who are waiting when it comes free. A client whose turn had come waited 93 ms, and was then sent away for about a base timeout,
50 ms. So it was absent a third of the time, and one missed six places in a row. Sixteen clients were served 1 to 3 times each in 5 of 12 seeds. The test's own seed
had passed by luck until 4254ea3, which only moved the times. Now the wait at the site counts towards that base timeout, and in all 12 seeds the clients differ by one at most.

## One check was too few

The outside check had a request refused on an idle route in two of ten runs under `greedy`. It came 1 to 2 ms after an expiry. The one check that
it waited for was probably dropped by a node that had not yet closed the expired request's circuit. A request that only the pause holds back now waits
for a second check. Of 240 such cases in `sim`, 11 were refused before, all with links of 3 ms, and none is now.

The explorer then found, in one case of 3,000, that the far site raised when the link back from it was down. It reported the broken link as a relay
would, but as a site it took the check's path for one of its own. The check now reports nothing.

## One measure again, with the route's standing queue (86a2a65, taken back)

The first try had failed because an empty ledger sees nothing. This one asks the route. It has no caution, pause, trial or close call,
and 16 constants in place of 24. A request enters an empty ledger unless its last forecast is too long *and* a check finds more than
half a base timeout of some node's memories booked. Each cell has the pairs a second and the share of accepted requests that expired,
at ten times `crowd300`'s load, in 8 s with closed loops and seed 5. A cell of 100 pairs rests on about 200 requests.

| Variant | 1 pair, 300 ms | 10, 500 ms | 10, 200 ms | 100, 1.5 s | 100, 1 s |
|---|---|---|---|---|---|
| As kept | 3,191; 3.3% | 3,146; 1.7% | 2,234; 2.5% | 2,500; 6.1% | 2,500; 6.7% |
| The calendars' delay alone, times 0.3 of what the lanes' pace implies | 3,369; 3.4% | 3,135; 3.0% | 2,011; 4.4% | 1,850; 17% | 1,450; 30% |
| The same, times 1.3 | | 3,259; 1.4% | 2,279; 3.2% | 2,950; 5.7% | 2,775; 2.9% |
| The last forecast while there is a standing queue, and single pairs always | 3,154; 5.7% | | 2,650; 1.6% | 3,012; 3.7% | 3,075; 2.6% |
| That, with 12% less of the time left allowed | 3,178; 4.0% | | 1,514; 6.7% | 3,075; 0% | 2,512; 1.4% |
| 86a2a65 | 3,218; 2.6% | 3,205; 1.6% | 1,716; 13% | 3,012; 3.3% | 2,725; 3.4% |

The last row's first and fourth cells were taken just before its last two changes.

- **The calendars' delay alone did well for chains, and failed for circuits,** which are not paced by it. With swaps of 0.6 and 100 pairs in 3 s, a
  version of it delivered 200 pairs a second and 68% expired. The last forecast gave 1,075 and none, and the kept design 538 and 10%.
- **The best row is not safe.** A ledger with one bad forecast stays out for as long as any other site keeps a relay full. So 86a2a65 tries
  again after about eight deadlines, which is the pause by another name. It also counts the standing queue more exactly.
- **Tight deadlines then had two states.** Either the short routes fill the relays and the hopeless long ones stay out, or the checks find
  room, the long ones enter and expire, and the rate halves. Small changes of any constant chose between the two. We did not find
  which of the last changes tipped it.
- One test of admission also failed by a little: two ends with four memories got 306 requests a second, where 310 are asked.

So it lost, but narrowly, and it is better for large requests and for circuits. Whoever tries again should start from 86a2a65 and the tight deadlines.

## Three waits that had no reason

- **A request with a day to spare was not accepted in 90 s,** in the outside check. A newcomer's limit is its own time plus 4% of its deadline, so a
  second large request never fits at first, and seniority is measured against the deadline. A client that has been kept out for 200 base
  timeouts now has the highest limit of a newcomer.
- **The explorer found refusals at time 0.** A site's clock may start below zero, and the end of its "last request" was zero, which looked like a pause.
- **It also found refusals beside a pair that was only being held,** for 1.3 s in one of a node's three memories. A check now passes over chains that started
  more than a base timeout ago. The explorer's case no longer fails; we did not find a small test that shows it.

## Large requests out of turn

Once circuits served the test in which sixteen clients take turns, some were served three times and others never.

| Cause | Remedy |
|---|---|
| A request that had waited entered with little time left, and a fresh one entered 2 ms later. They shared the route, and the first expired. | A large request must also fit into the time of the one that entered just before it. |
| A client passed one that had been kept out a little longer, or took its place in the few milliseconds between its refusal and its return. | Large requests keep the exact order, and a client that is told to return at once keeps its place. |

The test then held on eight seeds of eight. Making every early client wait 75 ms did not mend it. The price is some rate in closed loops at ten times the load, with seed 5:
2,974 pairs a second in place of 3,222 with 10 pairs in 500 ms, and 2,032 in place of 2,332 in 200 ms. With 100 pairs in 1.5 s, 2.5% expire in place of 4.2%.

In two cases the explorer's check of the idle route raised a false alarm. Sites had lost their disks, and a request was open again that its table of requests did not show as open.
The check now leaves out ledgers whose two sites have both lost a disk.

## A lost check is no evidence (a74d5a0)

The outside check saw one refusal on an idle route with 0.3% loss, and we blamed the loss. Requests at fixed times never showed it, in 180 runs. A lone client that asks again
at once did, in 4 of 120 runs, and one of those had no loss at all. A busy node dropped the check, so the site could not tell a busy route from a lost check, or from the
bookings that its own last request had left.

A busy node now marks the check and passes it on. It disregards what is booked between the two sites while they have no request open. A request that only a pause holds back is refused
only after a check has come back busy. In 300 such runs there was then no refusal, and the explorer checks the Rule under loss too.
