# A short link beside a very poor one wrote gigabytes

**Found by.** An outside check of extreme values: 5 km beside 300 km, with memories of ten minutes.

**How it showed.** Seven pairs wrote 1.5 GB of traces.

**Cause.** While the relay's side of the short link was full, the site's side went on loading and releasing at every tick. The planner slows such a link down,
but it went by the slowest link's period, and not by the million periods that a pair takes there.

**Fix.** It now also goes by the poorest link's time for a pair, in which a quick link needs about 1,024 good ticks. That time counts for no more than a half can wait:
its lifetime, `cutoff_ms`, or a sixteenth of the memories' time constant. A policy has its own cut-offs, so its routes are left as they were.
The other design was for a side to rest after many unanswered tries. It was not built: circuits on quick ticks use up their tries' numbers in under a second, and each would begin again.

**Cost.** The case has 37 pairs in 2 wall seconds and 1.2 MB. A quick link's half can come later by a thousandth of the poor link's time for a pair.
With one memory for the poor link, and with one emitter, 1,022 and 1,023 pairs came where that link's chance gives 1,000 on average.

**Still open.** Where memories decay long before the poor link has a pair, or under a policy, the short link still tries in vain thousands of times for each half that it renews.

**Test.** `test_a_short_link_beside_a_very_poor_one_does_not_try_in_vain_all_the_time`.
