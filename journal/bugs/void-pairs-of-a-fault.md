# A fault's count of void pairs contradicted the explanations

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** In `amnesia` one fault had no void pair in the table, and 24 explanations blamed it.

**Cause.** The table counted a pair only if its lease was still running at the fault, but a crash also voids a pair whose verdict
is not yet on both disks.

**Fix.** The table of pairs has the time of a void verdict, and a pair counts until then.

**Cost.** One more column in `results/`. Rounds of earlier releases lack it, and count as before.

**Test.** `tests/workflow/test_true_pages.py`.
