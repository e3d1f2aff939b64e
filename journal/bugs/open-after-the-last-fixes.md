# What the last fixes of the planner and the audit got wrong

**Found by.** An outside check of those fixes, and a long run.

**How it showed.** A refusal for fidelity stalled a live cluster for up to 21 s, where it had taken 0.7. Circuits with jitter or
purification refused deadlines that they used to meet. A lost fault log passed after `up` and `down`, and two takeovers dropped an
earlier use's faults. In 45 minutes of `continental` with faults, memory rose by 14%.

**Cause.** As first read: `SchemeSearch.any` has no budget and runs in a site's turn. `planning/circuits/soonest.py` is no true
lower bound. `up` deletes `engine.json` without checking its sums, and `earlier_faults` skips events in a log that it then
overwrites.

**Fix.** Each has an entry of its own: [the stall](refusal-stalls-a-cluster.md), [the deadlines](deadline-refused-though-met.md),
[the fault log](up-forgot-a-lost-fault-log.md), [the dropped faults](takeovers-dropped-faults.md) and
[the memory](checkpoints-leak-pages.md). The planner's change had stayed, since on 101 drawn networks it served 184 requests that
had been refused, and refused 21 that had been served.
