# A restored folder stayed fitted to a start that had failed

**Found by** an outside check of backups.

**How it showed.** A restored cluster timed out waiting for three machines, and was then started with a hosts file of one line. `down` said that every trace had a gap.

**Cause.** Moving in for several machines skips some time in the clock's mark, and shares the audit's checkpoint. That was done once, though the number of machines may change until they have met.

**Fix.** Every start fits both to its own number of machines, for as long as the folder has no council. That costs one write.

**Test.** `test_a_start_that_has_failed_leaves_it_fit_for_any_number_of_machines`.
