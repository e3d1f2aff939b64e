# A slow machine among 16 was never relieved

**Found by** a developer's run on 16 machines: see [moving nodes](../moving-nodes.md).

**Cause.** The tallies of that run were not logged, so this is the likeliest one. Only the busiest machine of each period counted as slow, and any
other that was busier once began the count again.

**Fix.** Each machine has its own count.

**Cost.** None is known. The run on 16 machines has not been repeated.

**Test.** `test_a_slow_machine_is_relieved_though_another_is_busier_now_and_then` in `tests/cluster/test_moving.py`.
