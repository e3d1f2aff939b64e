# A request was refused although a route fitted

**Found by** an outside check of the planner.

**How it showed.** Adding a relay with short-lived memories on the quickest way turned a served request into `too_far`. A short route with one poor link did the same with
`low_fidelity`.

**Cause.** The planner tried seven routes at most, and none of their measures knew of a relay's lifetime. The cleanest charged `measure` pairs for storage at the ends.

**Fix.** Before a refusal it tries every route that passes two necessary checks: no herald outlasts a memory, and both leases cross in time. Beyond 400 beginnings of
routes it keeps those that no other beats in both delays, noise, and its worst relay's lifetime and memories. Circuits and purification use the same list. Under the
`auto` order that loses nothing but ties in the noise; under other orders a beaten route could in principle still fit.

**Cost.** Planning all of `continental` takes 1.2 CPU seconds where it took 1.1, with the same verdicts. Under `greedy` and `sequential` four more of its 1,767 kinds of
request are served.

**Test.** `tests/planning/test_final_refusals.py`, which also improves 120 drawn networks in four ways each.
