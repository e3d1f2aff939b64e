# Deadlines were refused that could be met, and accepted that could not

**Found by** an outside check of the planner.

**How it showed.** A deadline of 45 ms was refused for the time of the cheapest route, although a dearer one met it. On `line8`, circuits accepted every deadline from 22
ms on, and needed 32. `plan` called such clients served, and also one that asked for 50 pairs in 60 ms.

**Cause.** Plans were chosen without the deadline. A circuit's least time left out that the request must be on both disks, its nesting and its confirm. `plan` spread a
request's pairs over its whole deadline.

**Fix.** If any usual plan is too slow, the deadline becomes part of the need, and limits a timetable's rounds as a fade does. Circuits come next, and then `leased`
pairs. A circuit's least time follows its messages. The sequencer leases early where the deadline leaves no time to wait for the far lease. `plan` counts the first pair's
time and chance.

**Cost.** With a deadline of 40 ms, planning `continental`'s 1,767 kinds of request takes 15 CPU seconds where it took 1.4, most of it to name the quickest plan in each
refusal. 45 more of them are accepted.

**Test.** `tests/planning/test_final_refusals.py` and `test_accepted_requests.py`. On 54 drawn networks whose tries never fail, a deadline 3% above the bound was always
met.

**What went wrong on the way.** The refusal first named the cheapest plans' time, which a quicker plan could beat. A request's stamp can also be ahead of its submission, so
the site plans for a little less time than it allows. It now takes the quickest plan of all, and judges that.

**What is left.** The margin for late hosts grows with the fade, so a later fade can refuse a deadline that was met by less than twice that margin. A test that is
expected to fail shows it.
