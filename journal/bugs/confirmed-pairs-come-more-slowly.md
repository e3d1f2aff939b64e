# Longer-lived memories can give a lower rate

**Found by** the test that a better memory gives no worse plan, once pairs were `confirmed` by default. It is open.

**How it shows.** On five links of 1 ms, memories of 10 ms give 3,529 `leased` pairs a second. Memories of 14 ms give 2,447 `confirmed` ones. At link success 0.1 it is 111 and 55.

**Cause.** An end of a confirmed pair keeps its half for a crossing more, which costs memory time, and fidelity that the links' further tries could have used.

**Why no better plan closes the gap.** An end must hear an answer to a message that it sent after loading, and then hold the half for 1 ms. That takes 11 ms here, so
its 32 memories give at most 2,909 confirmed pairs a second, under any plan.

**What we decided against.** The planner could give `leased` pairs to a request for more pairs than a confirmed plan would make by its deadline. But every request for an endless stream
is such a one, and would silently get pairs that one end can use without the other. Pairs are already `leased` where not even one confirmed pair could come in time.

**What we checked.** `plan` is within 4% of `sim` on both sides of the step. `buy` goes by runs, and changes no lifetime.

**Test.** In `tests/planning/test_fidelity.py`, one that is expected to fail, and `test_plan_has_the_rate_on_both_sides_of_the_step_to_confirmed_pairs`.
