# Times of 1e10 ms crashed or stalled a run

**Found by** an outside check of plain use.

**How it showed.** `clock_error_ms = 1e10` ended in a traceback. With a fault of `for_ms = 1e10`, the drain set out to simulate 116 days of heartbeats.

**Cause.** The calendar's reach overflowed 64 bits. The drain waited for every fault's end, although `down` had a limit for that.

**Fix.** The reach has a cap. A run's drain waits for a simulated day at most, counted from the last possible deadline. `sim line8` was then run with each numeric key and column at each edge of its range, 178 cases, and showed no other crash or stall.

**What failed.** `down`'s own limit of 15 minutes. A test rightly wants a crash of three hours to be waited for. A fixed time also cut off long faults that fire one after another, so we added their lengths up. That was wrong too: 130 overlapping faults of 22 hours made the drain wait for one of 116 days.
Adding only the faults with a `when` would have left the same hole. Now each fault is judged by its own length as it fires, and a short one moves the limit to its own end.

**Cost.** The ledgers' agreement after such a late heal is not checked.

**Test.** `test_the_largest_clock_error_runs`, and `tests/cluster/test_endless_faults.py`.
