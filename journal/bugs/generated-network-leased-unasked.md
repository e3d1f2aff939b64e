# `generate continental` gave up the first promise unasked

**Found by** an outside check of a researcher's use.

**How it showed.** Its scenario named `auto`, and neither the output, the file nor the manual said so.

**Cause.** It copied the packaged scenario's choice.

**Fix.** It has the default. Its drawn demand asks for `measure` pairs on the long routes, so at scale 0.25 and seed 7 all 10,180 requests of 0.8 s were delivered.

**Cost.** Figures of generated networks differ from 0.4.0's.

**Test.** `test_no_generated_network_gives_up_the_first_promise_unasked`.
