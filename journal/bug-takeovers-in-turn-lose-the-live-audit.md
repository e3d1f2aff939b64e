# Takeovers of every machine in turn lose the live audit's results

**Found by.** The outside check of the fixes for hosts and traces.

**How it showed.** After a round, each of three machines was taken over and came back. `down` listed a gap in all 20 traces, and
exited with 1.

**Cause.** By reading: a returning machine sets its `audit/` aside, and the last audit asks only for the checkpoints that machines
have in place. Since rounds wait after a takeover, none hands the checkpoint on.

**Fix.** None has been tried. The last audit would have to look for a checkpoint in `taken-over/` too.

**Test.** `test_and_after_each_machine_has_been_taken_over_in_turn` in `tests/cluster/test_evidence.py` is an expected failure.
