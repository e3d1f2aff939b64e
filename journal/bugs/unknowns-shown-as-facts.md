# With a trace missing, the report printed unknowns as facts

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** It said that a site never leased a half of a delivered pair, that no pair was delivered, that the pairs were
worth 0 secret bits, and that outside clients had asked.

**Cause.** The pages took the lack of a record for the lack of an act, and a request with no recorded submission for an outside
client's.

**Fix.** The summary lists each trace's gaps. The key rate and a node's memory use are null where they are unknown, counts are
given as lower bounds, and `report/evidence.py` tells the explanations whether a trace covers a pair's time.

**What else was tried or thought.** Asking whether the file exists, as some places did, misses a trace that is cut short.

**Cost.** After a power cut the key rate is null if any pair of the window fell into the gap.

**Test.** `tests/workflow/test_true_pages.py`.
