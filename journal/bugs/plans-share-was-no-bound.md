# A run served far more than `plan`'s "at most"

**Found by** an outside check of the figures. `plan` said that at most 29% of the demand could be served, and `sim` delivered 52% of the requests and starved nobody.

**Cause.** Pairs come by chance, so a client counted for two standard deviations more than it asks for. That was taken for each request alone, which triples a client of single pairs.
A client with a short deadline makes many requests, and their luck evens out.

**Fix, in part.** The margin is taken over all the pairs that the client needs in the measured time. On six crowded lines, the most by which a run passed the share fell from 0.56 to 0.18.

**What failed.** With no margin at all it fell to 0.05, so even that gives no bound, since the rates are estimates. And a network with room for just one pair for each client would then be called
100% served, though chance starves many. That is the worse mistake, so we kept a margin, and the rest is a known issue.

**Cost.** None.

**Test.** `test_a_run_with_short_deadlines_serves_no_larger_share_than_the_plan_allows` in `tests/planning/test_plan_command.py`, whose second case is expected to fail.

## A request for more pairs than an end can hold

`plan` said 100% for a client of `line8` that asks for 50 pairs within 60 ms, and gets about 30. It had been right while timetables served that request, and went wrong once circuits did.

The estimate drew a circuit's pairs as independent tries of its narrowest link, so each request had a fair chance of being lucky, and one of a client's 166 requests was sure to be.
But the ends set this rate, and luck does not free their memories: a rehearsal gives 32 pairs within 11 ms, and the 33rd only after 18, on each of eight draws.
So a request now also waits for each whole turn of an end's memories.

We ran 100 settings of `line8` with 10 to 200 pairs and deadlines around the edge, and counted where `plan` and `sim` disagree on whether the client gets any request.

| Estimate | Called served, and starved | Called starved, and served |
|---|---|---|
| Before | 7 | 3 |
| With the turns | 2 | 5 |
| With the turns, and a first pair that is a tenth late | 2 | 6 |

We took the second. Where it wrongly says starved, the run delivers at most 12% of the requests.
