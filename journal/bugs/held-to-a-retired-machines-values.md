# `--resume` on fewer machines refused an unedited policy

**Found by** a tester of [the fix for a second resume](a-second-resume-mixed-a-machines-settings.md), which had widened it.

**How it showed.** A policy that read `$SLURM_PROCID` ran on three machines, and was refused on two, with the advice to delete the folders.

**Cause.** A host checked the retired machine's folder by itself, so that machine's values passed for its own.

**Fix.** It checks that folder together with its own, which shows what has always differed. Its own folder is still checked alone too.

**Cost.** None.

**Test.** `test_a_machine_is_not_held_to_the_values_of_one_that_it_replaces` in `tests/workflow/test_late_reads.py`.
