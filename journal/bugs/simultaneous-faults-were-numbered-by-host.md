# Faults of one moment had other numbers on several machines

**Found by** an outside check that compared the engines. With four kills at one time, the table of faults had another order on three hosts than under `sim`, and so other `later_faults_spanned`.

**Cause.** The hosts' logs were merged by time alone, so ties kept the order of the hosts.

**Fix.** The report orders ties by the fault's number, and then by its nodes and links.

**Cost.** None.

**Test.** The last in `tests/workflow/test_true_pages.py`.
