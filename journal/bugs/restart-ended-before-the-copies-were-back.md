# `restart` ended before the ledgers had their copies back

**Found by** the test suite, once, on a machine with four times as many busy processes as cores.

**How it showed.** `restart` succeeded, and the next `status --check` failed: one machine was "ready, not running", since its copies were being filled.

**Cause.** We infer it from the stored map, in which every list of copies had changed twice, and from the fault log, in which that machine had been silent just after the restart.
Its successor was slow, so the owners went on without it as a holder. Their two copies were whole, which was all that `restart` asked. When the holder came back, it had to be filled.

**Fix.** `restart` also waits until each ledger has as many copies as the fit machines allow. A holder can of course still fall silent a moment later.

**Wrong guesses.** That a shard had been started a second time, or that `restart` had read a status and a map of different moments. The map had only the one new epoch.

**Test.** `test_it_waits_for_a_holder_that_was_left_out_as_it_started` in `tests/cluster/test_restart.py` checks the rule. No test stages the slow successor.
