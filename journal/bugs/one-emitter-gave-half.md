# With exact clocks, one emitter gave half its rate

**Found by** an outside check against a closed form. Three sure links gave 4,990 pairs a second, for 10,000.

**Cause.** Since [a tick comes after the heralds of its instant](a-herald-due-at-a-tick.md), an emitter changes sides just at a tick. The node took that tick, which was still to come, for a try of the old side, and kept the emitter busy for a period.

**Fix.** Only ticks that have passed count as tries, by the same `soonest_try` that the sides use. A side that does try says so. The line gives 9,974. It costs nothing.

**Test.** `test_the_default_keeps_the_rules`, for `few_emitters`.
