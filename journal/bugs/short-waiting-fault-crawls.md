# A waiting fault with a tiny `for_ms` slows a run on several machines

**Found by** a tester of the core.

**How it showed.** With relays killed `after_swap` for 0.001 ms, `line8` on two hosts ran at speed 0.0014 from its start. With 1 ms it was as quick as with no fault. No result was wrong.

**Cause.** A node that may die and be back within `for_ms` can promise its neighbours no more than that. Each real round trip then gains only so much time.

**Fix.** None. Applying the limit only from `at_ms` until the fault fires would help, and was not tried, since it changes only the speed. The manual names the cost.

**Cost.** None.

**Test.** None.
