# Lost files of the live audit gave false violations, or a pass

**Found by** an outside check of runs on several machines.

**How it showed.** `check` without one machine's folder reported thousands of violations after a run that had dropped its traces. So did a
folder without its last round's waiting rows. Without `audit/0` it passed.

**Cause.** A missing file of rows was read as an empty one. Under keepers, the rows of any node may lie on any machine.

**Fix.** Each round lists sums of what it has left, and the checkpoint has a checksum. If anything is lacking, the checkpoint counts as
absent but for its violations, and the audit reads what the traces and disks still have. A trace that no longer has the last record that was
read of it gets a gap.

**Cost.** A round reads its waiting rows and all shelves twice more. Rounds of earlier releases have no sums. A host under keepers does not
look at its share between rounds.

**Tests.** `tests/audit/test_damaged_folders.py`, and `test_check_without_one_machine_of_a_run_that_dropped_its_traces` in
`tests/cluster/test_evidence.py`.

**What failed first.** The test of a trace that is lost after the last round failed at first. The workers call the base class's method by
name, so the check in the subclass never ran.
