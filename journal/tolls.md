# Tolls, built and taken back

Tolls were to replace the rules of [Who is let in under overload](admission.md), and the lanes' pace of [Sharing memory time](sharing.md).
6cf10dd2 has them, and 8122fee7 took them back. The files that are named here are those of 6cf10dd2.

## The problem

A relay's queue was its price. The more was wanted, the longer its calendar grew, so short deadlines failed, and admission needed 31 constants to keep them out.
It did that by keeping long routes out: 207 of 600 clients got nothing. A lane's claim on a relay also grew with its requests' sizes.

## The design

- **A relay moves a toll until chains wait for a target time** (`routing/tolls.py`). Each booking says how long its request can wait, and the least of those is the target.
  The toll moves in steps of the lanes' own bids, so it needs no unit and starts from zero. Tolls ride on bookings and ledger updates.
- **A lane earns at its priorities, and pays for each pair** (`lane_pace.py`).
- **A request that can earn its pairs in time enters at once.** The clients of all others earn together and take turns (`kept_out.py`). So a lane can save for one large request, and spend it quickly.
  Credit for each client was weighed on paper: it means nothing for arrivals that never come back, and equal clients would all become rich at once.
- **Sites and circuits charge no toll.** There the price is what the ledger's clients earn between two of its pairs.

## Both rules

Each cell has the pairs a second in whole requests, the share of accepted requests that expired, and the clients that got nothing in 20 s.
They are cases of `benchmarks/overload.py` at ten times the load, with seed 1, on which the tolls were tuned. With 100 pairs there are fewer requests than clients to go round.

| Pairs, deadline | Thresholds (df732b1) | Tolls |
|---|---|---|
| 1, 120 ms | 1,879; 6.4%; 4 | 1,742; 1.9%; 0 |
| 10, 200 ms | 2,088; 1.9%; 207 | 1,397; 3.1%; 0 |
| 100, 1 s | 2,835; 4.9%; 405 | 2,005; 4.4%; 303 |
| 1, 300 ms | 3,268; 3.2%; 5 | 2,156; 0.3%; 0 |
| 10, 500 ms | 2,590; 3.8%; 0 | 2,189; 0.7%; 0 |
| 100, 1.5 s | 2,790; 3.4%; 347 | 2,320; 0.7%; 325 |
| 10, 200 ms, open loop | 1,729; 2.0% | 1,390; 3.8% |
| 100, 1.5 s, open loop | 2,400; 1.2% | 2,155; 2.7% |
| Mixed deadlines, open loop | 2,930; 5.1% | 1,764; 0.4% |

`continental` delivered 29,867 requests a simulated second, for 29,660 just before (046c0326). `benchmarks/instructions.py` counted 605,031 a request for 589,586, both built with -O1.
Its rate in wall time and `benchmarks/sharing.py` were not measured.

On these cases tolls win: no small request's client starves, under 5% expire, and six tests that were expected to fail pass. The price is up to a third of the total under deep overload, and more with mixed deadlines: long routes
get their shares, and calendars that are kept short pack less well. `crowd300` keeps its rate, but sends 46 messages a request for df732b1's 40, and its p99 wait is 300 ms for 268.
`protocol/scheduling/` has 67 named constants, for about 100. We had aimed at 55. The toll has 12 more, and some small factors stand unnamed in the formulas.

## What was tried

The figures are for 10 pairs in 200 ms, unless they say otherwise. Other parts changed between the rows, and none of the variants was committed.

| Change | Before | After |
|---|---|---|
| A relay counts its routes' crowding too, by how full it is, and not only its own first gap | 2,134; 17.7%; 64 | 1,746; 7.7%; 3 |
| Only a lower target in its place | the same | 1,767; 9.2%; 37 |
| A tight request waits for 5% of its spare time, not 15% | 7.7% | 6.3% |
| One more chain's time is not counted as spare | 7.7% | 5.1% |
| The shortest target is 0.05 base timeouts, not 0.1, with three smaller changes | 1,645; 5.1% | 1,286; 2.8% |
| Savings lose value when the price rises (100 pairs in 1.5 s) | 13.1% | 12.2% |
| Twice the gain, with steps that grow with half the toll (100 pairs in 1 s) | 7.9% | 4.3% |
| No request enters while its route is crowded (100 pairs in 1 s; dropped) | 10.5% | 10.5 to 12.7% |
| Lanes hold back from a tenth of a base timeout of crowding, below the toll's target (dropped) | shares of 1, 2, 4 | equal shares, since no toll ever rises |
| A single pair may spend 4%, 3% or 2.5% of its time in a circuit's queue (`sequential` circuits on `crowd300`) | 11 starved with no limit | 0.9, 0.2 and 0, over ten seeds |

Three guesses were wrong.

- **Large requests expired, and we tuned the controller for it.** Seven settings changed little. Of 52 expiries, 50 were in the first four seconds. One cause was a slip: a burst was priced with the clients that had been kept out before it came.
- **Two ends that both book delivered 280 requests a second of 366, and we blamed the toll.** There was none. Queues were now long, so their lengths no longer showed which end should give way. While clients are kept out, the first end now books unless the other's queue is four times as long.
- **Crowds of priorities 1, 2 and 4 on a circuit got 0.7 to 4.6, and we blamed the clock of turns.** The light ones waited for their turns twice, outside and in the circuit. Where priorities differ, they now wait only inside.

## Why they were taken back

Ten minutes of other workloads showed four faults.

| Seen | Cause | Remedy, which is in no commit of this history |
|---|---|---|
| On circuits, 300 clients with 10 pairs in 300 ms: 730 delivered and 593 expired, for 1,079 and 12. | Admission fills the queue up to the deadlines. Every newcomer counted as urgent, and passed it. | While clients are kept out, a request that is due after the mean deadline of its lane is not urgent: 1,127 and 39. |
| A lone request for 1,000 pairs was refused beside a few small clients. | Its need counted as 0.85 of the ledger, times 1.3 beside any other request. | One that is eight times as large as all that are open pays only the tolls. |
| A long line with 1% loss delivered about 204 requests, not 226, on 6 of 24 seeds. With the thresholds it does on 2. | The first verdicts come late, and eight requests wait for them outside. We did not find why that is more frequent. | None. Letting more into an unmeasured ledger did not help, and broke two other tests. |
| A sweep's test expected refusals on a slow route, and there were none. | That one is a gain: 38 requests a second, for 8. | The test needs a shorter deadline. |

Several tests of shares also passed only narrowly, and each small change made another fail. On circuits a light crowd got up to 1.37 times its share.
The toll itself gave little trouble. Most faults came from the ledger's own price, which stands in for it at sites and on circuits, and from queues that are as long as deadlines allow.
Whoever tries again should keep those queues short, and compare both rules on drawn workloads with circuits before tuning anything. The benchmark's cases, which all use chains, hid all this.

A pair of sites with 400 patient clients, beside 30 small ones at one relay, had over half its share in its second second. With the thresholds it has a third to a half.
