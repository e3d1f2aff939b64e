# With exact clocks, one emitter gave half its rate

**Found by** an outside check against a closed form. Three sure links gave 4,990 pairs a second, for 10,000.

**Cause.** Since [a tick comes after the heralds of its instant](a-herald-due-at-a-tick.md), an emitter changes sides just at a tick. The node took that tick, which was still to come, for a try of the old side, and kept the emitter busy for a period.

**Fix.** Only ticks that have passed count as tries, by the same `soonest_try` that the sides use. A side that does try says so. The line gives 9,974. It costs nothing.

**Timetables with one memory stay as they were.** Under `calendar`, one link gives 0.28 to 0.52 of its closed form. A chain books its memory in advance, for rounds that it may not need and in whole slots, and the next chain cannot start early if it ends early.
That needs another kind of calendar, and we did not try it. `test_timetables_keep_one_memory_busy` is expected to fail.

**Test.** `test_the_default_keeps_the_rules`, for `few_emitters`.
