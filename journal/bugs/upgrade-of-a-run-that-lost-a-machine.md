# After an upgrade, `up` refused a finished run that had lost a machine

**Found by** a tester of the operator's tools.

**How it showed.** `up --out` on such a run of release a64d9e7 said that a checkpoint was from another build, and advised deleting every machine's folder.

**Cause.** The lost machine had missed the end, so it still had a checkpoint. Its keeper checked that one's build before it could hear that the run was over.

**Fix.** A launcher that has the run's result tells its keepers so, and they skip the early check. A checkpoint's build is still checked whenever one is loaded.

**Cost.** None.

**Test.** `test_up_takes_a_finished_run_that_went_on_without_a_machine` in `tests/cluster/test_starting_again.py`.

**What was left.** A host that is resumed by hand has no launcher to tell it. That was [fixed later](resume-by-hand-after-an-upgrade.md).
