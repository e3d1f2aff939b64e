# A lost machine ended a run whose policy nobody had edited

**Found by** a tester of the fixes for [variables](resume-missed-a-variable.md) and [texts](resume-missed-a-text-with-a-dot.md), which caused it.

**How it showed.** One relay read `$SCRATCH`, which differed between three machines. After one was lost, another refused the checkpoint, and the third had no majority.
A takeover stopped the hosts if a policy with no copy had the date in an output's name. A search for the same mistake found that `run` also ended for such a name,
for a dated variable that the import sets, and for a machine's own path that one relay read.

**Cause.** A variable or a text was recorded only where a call had used it, so one machine's looked common to all. And a run that had never stopped was checked as strictly as a resume.

**Fix.** On several machines, each manifest has a short digest of every variable and value. One in which they differ no longer counts, and later checkpoints remember that.
A host that follows a running one under the same keeper compares no variables, and no texts but those that name a table. A takeover whose copy fails lets those texts pass too.

**What else was tried or thought.** To compare only with a machine's own manifest would let the others go on with a changed setting.

**What is left.** A date that does not look like a file's name still ends such a run, or a takeover without a copy. It cannot be told from a setting.

**Cost.** In these two cases a text such as `model.v2` can change unnoticed, if the import has it from another program or from a folder's listing. `--resume` still refuses it.

**Test.** `test_a_run_outlasts_a_machine_if_a_relay_uses_what_is_another_machines_or_days` in `tests/workflow/test_late_reads.py`, and
`test_a_policy_that_has_no_copy_is_taken_over_on_another_day` in `tests/cluster/test_keeping_a_policy.py`.
