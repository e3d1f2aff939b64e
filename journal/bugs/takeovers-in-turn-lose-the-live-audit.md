# Takeovers of every machine in turn lose the live audit's results

**Found by.** The outside check of the fixes for hosts and traces.

**How it showed.** After a round, each of three machines was taken over and came back. `down` listed a gap in all 20 traces, and
exited with 1.

A violation that the round had found was gone too: the summary had only gaps. The same happened if each machine came back with an empty folder.

**Cause.** A returning machine sets its `audit/` aside, and the last audit asks only for the checkpoints that machines
have in place. Since rounds wait after a takeover, none hands the checkpoint on.

**Fix.** A host that joins takes a later checkpoint of the audit from each host that answers, as it does the live faults. A returned machine
joins, and so does every survivor of a takeover. The heirs then fetch the rows and traces at `down`, as after one takeover.

**Wrong guess.** The first plan was to look for the checkpoint in `taken-over/`. That does nothing for a machine that comes back empty, nor for
`check` after a crash.

**Cost.** One more request to each host at a start, which then reads its checkpoint. A spare now stores a checkpoint too. Neither was measured.

**Tests.** `test_and_after_each_machine_has_been_taken_over_in_turn` and `test_a_violation_that_a_round_has_found_outlasts_every_machine`
in `tests/cluster/test_evidence.py`.
