# Deadlines that could be met were refused for good

**Found by** an outside check of the planner's last fixes.

**How it showed.** With 2 ms of jitter, or on a purified route, circuits refused deadlines that the release before had met every time. A later fade could refuse a deadline too.

**Cause.** The least time of a circuit charged the worst jitter on every hop, and added a lease's crossing to a scheme's whole latency. It was also the time of the cheapest tree or scheme, and not of the quickest.
The margin for late hosts grows with the fade, and always counted against the deadline.

**Fix.** The least time follows each swap and each round of purification, with as much luck as is asked for. The planner chooses by the worst jitter, `plan` counts by the mean, and only the time with all luck refuses.
A close deadline picks the tree and the scheme, and does without the margin if it must. With the refusal switched off, no request was delivered just below that time on 127 drawn networks.

The same check found deadlines that were accepted and never met. The sequencer holds a circuit back if its halves cannot wait for the ledger, and the least time left that out. Where a tight fidelity was the reason, it did not
hold the circuit back, and lost the first half. It now does so for an urgent request, and the planner uses the same rule.

**Cost.** A deadline that needs much luck with the jitter or with purification is accepted, and mostly expires. A plan without the margin has no room for a host that runs late.

**Test.** `tests/planning/test_final_refusals.py` and `test_accepted_requests.py`.

**What is left.** A purified route could accept a deadline that it did not meet even if every try worked, in a few drawn networks by over a fifth. That was [fixed later](purified-deadline-never-met.md).

**What went wrong on the way.** Holding every such circuit back starved one of `crowd300`'s clients under `sequential`. A circuit that needed luck was at first preferred to a timetable that needed none.
