# `up` refused a finished run that had lost a machine

**Found by.** An outside check of the operator's tools.

**How it showed.** The lost machine's host said that the run was unfinished and advised `--resume`, which only audited it.

**Cause.** That machine had missed the end, and judged by its own folder. A keeper that did learn of the end deleted its own summary
along with its nodes' old files.

**Fix.** Before `up` takes a finished run that has had a recovery, the keepers meet once more. The one that was left behind clears its
folder, and keeps the summary.

**Cost.** One more login on each machine, for such runs only. Hosts that are started by hand still need `host --resume` first.

**Test.** `test_up_takes_a_finished_run_that_went_on_without_a_machine` in `tests/cluster/test_starting_again.py`.
