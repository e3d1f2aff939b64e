# After a crash, `check` counted what was on one disk only

**Found by** a tester of [the fix for copies of a running cluster](copies-of-a-running-cluster-called-broken.md), which had caused it.

**How it showed.** After `kill -9` of a whole run, the summary counted pairs as delivered that had reached only one of their two disks.

**Cause.** That fix took every disk of a run with no `engine.json` for a copy that might be out of date. Every trace of a killed run ends in a gap,
so any entry could have reached the other disk there.

**Fix.** A disk is taken for out of date only on evidence: it lacks an entry that an application was told of.

**Cost.** None. A crashed run in which a site really told its client too early looks just like such a copy, and is unchecked.

**Wrong guess.** The first test deleted `engine.json` from a folder of `sim`, and passed on the faulty code. The audit reads no disk of an unfinished `sim`.

**Test.** `test_what_a_crash_left_on_one_disk_does_not_count` in `tests/audit/test_crashed_runs.py`.
