# `down` waited for hours for a dead machine, and for ever for a mirror

**Found by** a tester of the operator's tools, in two forms. With one of three machines dead, `down` idled through the longest deadline at the
cluster's usual speed, which came to about two hours for a deadline of ten minutes. And if a lost ledger file awaited a mirror on a dead machine, it never ended.

**Cause.** The drain measured its patience in simulated time, but a machine comes back in wall time. An unmended file counted as a fault that was about
to end, so it moved the drain's deadline on at each look. Time went on in both cases, so the rule for time that stands still never applied.

**Fix.** After `down`, `RunController` counts the wall seconds for which the drain is hindered. After 10, an absent machine or an unmended file is a lasting
fault: the drain goes at full speed, and ends once the rest is settled. After 60 it stops as `down --now` does, so open requests are unchecked.
The same count runs once a drain has gone on for 15 simulated minutes since the last fault ended, as for a request with a deadline of days.
Nothing changes without `down`, so a `run` ends where `sim` does.

**Cost.** A machine that returns later than that misses the drain. A large network whose drain takes over a minute with a machine away leaves its open requests unchecked.

**What failed.** The first test used busy sites. They soon fill a lap of the write log, which cannot be moved into the lost file, and `down` then stops at once.

**Test.** `tests/cluster/test_down_ends.py`.
