# Wall time set the end of a run on several machines

**Found by** an outside check of runs' results. `memory_use` was 10 to 47% too low, and faults after `sim`'s end fired by chance.

**Cause.** Idle nodes went on at full speed until the others' heartbeats said that they had settled too. On one machine the end
was up to two base timeouts after `sim`'s.

**Fix.** The hosts look at their nodes at the same times as `sim` does, and none passes such a time until some host has seen that
the run is not over. The faults of that time wait too. See `cluster/host/ending.py`. Two rules of `sim` changed to ones that hosts
can share: a paused node does not keep the drain open, and the drain's allowance counts from the very end of the last fault.

**Cost.** Each base timeout of a drain may take an exchange of heartbeats. A `sim` run with a lasting pause may end earlier, and
one that gives up may end a base timeout later.

**Test.** `test_three_hosts_end_when_sim_does_and_fire_no_later_fault` in `tests/cluster/test_nothing_real_leaks.py`.
`tests/cluster/test_engines_agree.py` compares every simulated figure and table on drawn scenarios.

That comparison also showed that a resumed run ended a fault on several nodes with one event for each, so the table of faults gave
it no end. They are one event again.
