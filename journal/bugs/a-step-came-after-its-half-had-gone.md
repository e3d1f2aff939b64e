# A step of purification came after its half had gone

A site with memories of 50 ms led the purification of a short link to a relay whose own last 10 ms. The slow link beside it kept the relay's halves
waiting until they expired, 0.6 ms apart. When the first was replaced, the site paired the new half with the second, which expired while the step was on its way.
That spoilt the new half, and left the two as far apart as before. So it went on for ever, with 8 pairs in 2 s where `plan` had 117 a second.

The first guess was [a herald due at a tick](a-herald-due-at-a-tick.md), because the slow link was sure and the clocks exact. But a success of 0.9 gave 7 pairs,
and the relay's trace lacked its part of most steps.

A leader went only by its own lifetime. It now passes over a half that its partner must have lost by the time a step could arrive.
That route gives 98 pairs. Of 45 other drawn routes near their highest fidelity, 35 gave the same count, eight gave more, and two gave three pairs fewer.
