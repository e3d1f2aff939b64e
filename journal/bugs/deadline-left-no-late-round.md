# A deadline was called ample though it left no time for a late round

**Found by** an outside sweep of deadlines. At 7 of 3,630, `commit = "auto"` delivered 4 of 10 requests where `leased` delivered all.

**How it showed.** On three links of 1 ms, a deadline of 12.9 ms gave 9 or 10 of 10, and one of 13 ms gave 5 or 6.

**Cause.** We expected the choice of the grade, but `commit = "confirmed"` would have got the same plan. From 12.9 ms on, the usual timetable counted as quick enough. That is its time if the chain starts at once and every
link works in its first round. But a chain starts on the edge of a slot, and that timetable loads one memory at first because it counts on late rounds.

**Fix.** A deadline is ample only with time for one slot, and for the late rounds that 97% of the chains need. Otherwise the planner looks for a timetable that fits the deadline.
Under `auto`, a `leased` plan that needs no luck comes before a `confirmed` one that does. Of 240 deadlines on four lines, `auto` was three or more of ten behind `leased` at 12, and is now at none.

**Cost.** In a narrow band of deadlines, `auto` gives `leased` pairs where it gave a chance of `confirmed` ones.

**Test.** `test_confirmed_pairs_are_not_taken_where_only_lucky_tries_meet_the_deadline`.
