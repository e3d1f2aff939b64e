# Every simulation stayed in memory

**Found by** an outside check of the Python interface. A sweep's worker grew by 77 MB for each run of `continental`.

**Cause.** Five compiled classes were marked as `acyclic`, which hides them from the garbage collector. But a job, a booking, an applicant, a ledger entry and an open pair
all lead to their node, and the node to them. Nothing on such a cycle can be freed.

**Fix.** They are ordinary classes now.

**Cost.** Each such object is 16 bytes larger. We did not measure the time.

**Test.** `tests/workflow/test_no_leaks.py`, which can fail only in a compiled installation.
