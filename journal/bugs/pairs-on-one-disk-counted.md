# Two tables counted pairs that were on one disk only

**Found by** a tester of the core.

**How it showed.** With a site of `line8` killed for good, the summary and `run.pairs` had 299 delivered pairs, and `run.requests` and `run.site_pairs` had 310.

**Cause.** A request's pairs were counted from the sequencer's entries, whether or not the other disk had them.

**Fix.** Only the entries that are on both disks count.

**Cost.** None.

**Test.** `test_a_pair_on_one_disk_is_delivered_in_no_table` in `tests/audit/test_missing_evidence.py`.
