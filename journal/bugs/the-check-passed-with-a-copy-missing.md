# `status --check` passed with a copy missing

**Found by.** An outside check of the operator's tools.

**How it showed.** With a wire cut between two of three machines, every ledger had two copies, yet the check passed. The next planned restart then stopped all service.

**Cause.** The check went by the map's `whole`. That says only that the listed copies were whole when their owner last reported. It says nothing of how many are listed, or of a holder that has been emptied since.

**Fix.** Each host now answers for its own part. It is `ready`, and not `running`, while it is cut off, ailing or told to stop, while it has not been sent a tip that it is listed for, and while a shard of its own lists fewer copies than it could.
A warning names each machine that is cut off, which also raises the alert for ledgers at risk. That costs nothing.

**Tests.** `test_a_machine_is_sound_only_with_all_the_copies_that_it_should_have`, and two more assertions in the test of three machines with one broken wire.

**Wrong guess.** The test at first demanded that warning for every wire. A machine that cannot reach the leader is shown as silent instead, which already failed the check.
