# `auto` gave `leased` pairs though `confirmed` ones had ample time

**Found by** the explorer, with seed 77101887.

**Cause.** A `leased` plan that needs no luck [came before](deadline-left-no-late-round.md) a `confirmed` one that does. A purified circuit "needs luck" unless even its unlucky rehearsals fit, with one more gap between pairs.
This one usually took 222 ms of the 1,644 allowed, and unluckily 1,677.

**Fix.** A `confirmed` plan stays if the deadline allows twice its usual time.

**What we did not do.** Taking every `confirmed` plan that is accepted would make a longer deadline cost requests. On five lines we found one band each, a quarter of a millisecond wide, in which `confirmed` plans delivered 24, 25, 5, 25 and 0 of 50 requests, and `leased` ones 47, 31, 8, 49 and 11.
There `auto` still gives `leased` pairs.

**Tests.** `test_a_request_gets_a_confirmed_plan_that_has_little_time_to_spare`, which had been expected to fail. `test_auto_takes_a_confirmed_plan_that_only_just_meets_the_deadline` shows what is left.
