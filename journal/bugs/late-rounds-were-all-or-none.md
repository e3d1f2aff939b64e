# A longer deadline lost half of the requests

**Found by** an outside sweep of deadlines. On one link, 14 ms was always met, and 15 to 20 ms lost half.

**Cause.** The planner calls a deadline ample once [enough of the late rounds fit](deadline-left-no-late-round.md). But a node made none of them unless all fitted.

**Fix.** A link makes as many late rounds as the window has time for, which is what the planner counts. Both of its sides work that out from the booking. All 60 requests are now delivered. It costs nothing.

**Test.** `test_the_default_keeps_the_rules`, for `close_deadline`.
