# `--resume` of a finished run passed with a trace that was damaged in its middle

**Found by** a developer, while listing what an earlier fix had left open.

**How it showed.** With the machines' folders in different places, `--resume` showed the stored summary and exited with status 0.

**Cause.** Each machine checked only that its traces ended with a seal.

**Fix.** It checks every page against its sum, and looks for blank records. Only the dropped start of a trace is left out.

**Cost.** Such a `--resume` reads all the traces that are left. The files in `audit/` are still checked only by a command that sees all folders.

**Test.** `test_a_finished_run_passes_only_with_whole_traces_on_another_machine` in `tests/cluster/test_lost_traces.py`.
