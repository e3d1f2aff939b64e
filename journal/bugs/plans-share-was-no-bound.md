# A run served far more than `plan`'s "at most"

**Found by** an outside check of the figures. `plan` said that at most 29% of the demand could be served, and `sim` delivered 52% of the requests and starved nobody.

**Cause.** Pairs come by chance, so a client counted for two standard deviations more than it asks for. That was taken for each request alone, which triples a client of single pairs.
A client with a short deadline makes many requests, and their luck evens out.

**Fix, in part.** The margin is taken over all the pairs that the client needs in the measured time. On six crowded lines, the most by which a run passed the share fell from 0.56 to 0.18.

**What failed.** With no margin at all it fell to 0.05, so even that gives no bound, since the rates are estimates. And a network with room for just one pair for each client would then be called
100% served, though chance starves many. That is the worse mistake, so we kept a margin, and the rest is a known issue.

**Cost.** None.

**Test.** `test_a_run_with_short_deadlines_serves_no_larger_share_than_the_plan_allows` in `tests/planning/test_plan_command.py`, whose second case is expected to fail.
