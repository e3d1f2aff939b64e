# `--resume` wiped a run that had no keepers

**Found by** an outside check of runs on several machines.

**How it showed.** A run with one line in its hosts file, or with `--checkpoint-s 0`, started again from 0, even if it was finished. So did a finished run of one machine that was resumed on several.

**Cause.** Such a run stores no plan, but its `--resume` gets a keeper, which took the lack of a plan for a new run.

**Fix.** A keeper first stores what one would have stored for that folder: the result, or else the checkpoint. A finished run whose files are all in `DIR` is audited there, and starts no host.

**Cost.** None.

**Test.** `test_a_run_with_a_checkpoint` and `test_a_finished_run_is_only_audited` in `tests/cluster/test_folder_states.py`.
