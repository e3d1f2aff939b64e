# Faults that began or ended during a pause took hold late under `run`

**Found by.** An outside check of runs' results.

**How it showed.** With a cut that ended while one end of its link was paused, `run` delivered other pairs than `sim`. A fault with a `when` whose
`at_ms` lay in a pause of its node fired at another moment.

**Cause.** A node carries out these faults by a timer. After a pause that timer took its turn amid the backlog, and saw only the
faults that were in force by then.

**Fix.** A node that wakes sees to its faults before any other event. That includes cuts that have come and gone, or have been healed, meanwhile.

**What else was tried or thought.** `sim` could have spared the messages that had reached the paused node before the cut. That would have changed many
seeded results, and those in flight would still have needed this fix.

**Cost.** None that shows.

**Test.** The cases with a pause in `tests/cluster/test_overlapping_faults.py`, which also draws faults that overlap on a few nodes.
