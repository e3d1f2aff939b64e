# Requests that were open at the end were left out of the waits

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** With a relay dead for good, 64 of 406 requests waited over 7 s and were never served. The p99 was the healthy
line's 126 ms, with no mark.

**Cause.** Only requests with an end had a wait, and only an expiry marked a wait as cut short.

**Fix.** An accepted request that is still open has waited until the run's end. Every request that was not delivered makes the
figures from its wait upward lower bounds, in the summary, the pages and sweeps. A comparison has a row for open requests.

**What else was tried or thought.** The table of requests keeps a null wait for such a request, since it has none. A request whose
client was told its outcome is not open, even if a lost disk leaves it unsettled.

**Cost.** Runs with open or cancelled requests have other waits than before.

**Test.** `tests/workflow/test_true_pages.py`.
