# Pairs vanished from the figures once both disks of their ledger were lost

**Found by** an outside check of the operator's tools.

**How it showed.** After two sites' files were deleted, `check` counted 833 delivered pairs where the run's own audit had counted 1,009,
beside the same number of delivered requests.

**Cause.** A lost request was counted from what its applications were told, but a lost pair was not.

**Fix.** Such a pair counts as delivered when an end was first told so.

**Cost.** That is a few milliseconds after its entry was safe, so a rate can differ by the pairs at the window's edges.

**Tests.** `test_what_was_delivered_still_counts_once_both_disks_are_gone` in `tests/audit/test_missing_evidence.py`.

**What failed first.** We first lost the disks before `down`, in six ways, and `down` and `check` always agreed.
