# What the last fixes of the planner and the audit got wrong

**Found by.** An outside check of those fixes, and a long run.

**How it showed.** A refusal for fidelity stalled a live cluster for up to 21 s, where it had taken 0.7. Circuits with jitter or
purification refused deadlines that they used to meet. A lost fault log passed after `up` and `down`, and two takeovers dropped an
earlier use's faults. In 45 minutes of `continental` with faults, memory rose by 14%.

**Cause.** By reading only: `SchemeSearch.any` has no budget and runs in a site's turn. `planning/circuits/soonest.py` is no true
lower bound. `up` deletes `engine.json` without checking its sums, and `earlier_faults` skips events in a log that it then
overwrites. The growth of memory has not been looked into.

**Fix.** None has been tried. The planner's change stays: on 101 drawn networks it served 184 requests that had been refused, and
refused 21 that had been served.

**Test.** Expected failures in `tests/faults/test_limits_of_runs.py` and `tests/cluster/test_limits_of_clusters.py`. The stall and the
memory have none. A test of two takeovers with a live fault at a site did not show the dropped faults, which were a scenario's.
