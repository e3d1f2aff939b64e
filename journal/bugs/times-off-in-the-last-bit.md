# The tables' times were off in their last bit

**Found by** a tester of the core.

**How it showed.** A p99 wait of 79.225 ms was 79.22500000000001 in `run.requests`, so `buy` found no purchase for the very wait that `sim` had reported.

**Cause.** Polars' division of a column by 1000 does not always give the nearest number.

**Fix.** One function makes all such columns, and rounds them to the microsecond.

**Cost.** Not measured: one more pass over each column.

**Test.** `tests/workflow/test_exact_times.py`.
