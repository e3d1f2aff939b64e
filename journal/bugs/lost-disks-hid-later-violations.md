# In a crashed run, the loss of both disks hid every later violation

**Found by** a tester of [the fix for copies of a running cluster](copies-of-a-running-cluster-called-broken.md), which had caused it.

**How it showed.** Both disks of a ledger were wiped, the run went on, and it was then killed. A violation planted after the wipe was called unchecked.

**Cause.** The disks passed for early copies if any sync had ever held more than they did. A sync from before the wipe had.

**Fix.** What an end synced before a fault set it back excuses only what happened until that fault.

**Wrong guess.** The first fix ignored such syncs. The next tester copied a site's peers, wiped the site, and copied it too: `check` called that sound run broken.

**Cost.** None.

**Test.** `test_a_promise_broken_after_the_loss_of_both_disks_is_found_in_a_crashed_run` and the test after it in `tests/audit/test_crashed_runs.py`.
