# A log in a cached helper stopped a takeover

**Found by** a tester of [an earlier fix](a-takeover-broke-a-policys-database.md), which caused it.

**How it showed.** A cached helper gave a `csv.DictWriter`, or an object with an open log. After a table's edit and a machine's loss, the other hosts stopped with status 2.

**Cause.** The entry had no copy and might have held data, so the function's copy loaded only if every table was unchanged.

**Fix.** Such an entry is copied with its data. Its logs are opened again for appending, and a CSV writer keeps its dialect.

**What else was tried or thought.** To make the entry again without a check would mix tables in silence if it held a number beside its log.

**Cost.** None is known. An entry that holds a compressed or binary log still stops the hosts after an edit.

**Test.** The cases "cached with a log" and "beside a cached writer" of the first test in `tests/cluster/test_keeping_a_policy.py`.
