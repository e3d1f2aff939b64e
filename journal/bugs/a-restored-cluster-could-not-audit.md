# A restored cluster could not finish its audit

**Found by** an outside check of the operator's tools, as a `FileNotFoundError` on `.audit-attempt-*/spool` in `down`.

**Cause.** A backup from within the audit's first round has a checkpoint of one machine, with no round. Several machines went on from it unshared, so each made its rounds from its own rows alone, and the last audit looked for a spool.

**Fix.** [Spreading a backup](a-backup-in-the-first-round-of-the-audit.md) now shares any checkpoint. Folders that 0.4.0 had left in that state still crashed at every `down`, so such a checkpoint now counts as damaged, and the audit starts again from the traces.
The folders of the first report then gave "all five promises held".

**What failed.** Marking that checkpoint as shared. Its rounds were wrong, and the audit reported some 400 violations that had not happened.

**Cost.** Traces that those rounds have dropped stay unchecked.

**Tests.** `test_several_machines_get_a_shared_checkpoint_even_if_it_has_no_round` and `test_rounds_that_several_machines_made_without_sharing_are_given_up`.
