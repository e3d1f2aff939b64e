# `down` simulated a whole day to see a fault end

**Found by** an outside check of the operator's tools. With a fault whose `for_ms` was a day, `down` took 10 to 35 wall minutes.

**Cause.** The drain waited for every fault that has an end, however far off.

**Fix.** After `down`, it waits only for those that end within 15 simulated minutes. A later one is treated like a fault with no `for_ms`:
it stays in force in the log, and the audit judges the run with it in force.

**Cost.** Requests that such a fault holds up stay open, and end when the cluster is up again and the fault is over.

**Test.** `test_down_waits_for_a_short_fault_and_leaves_a_long_one_in_force` in `tests/cluster/test_bounded_waits.py`.

**What failed first.** A bound of one minute left a pause of ten in force after the next `up`, which five tests of real disks showed.
