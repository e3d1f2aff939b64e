# `--resume` of a finished run passed without its files

**Found by** an outside check of runs on several machines.

**How it showed.** One machine's ledgers and traces were deleted, and every host still exited 0. A host that came late for such a resume exited 3.

**Cause.** The keepers showed the stored summary, and ended as soon as a majority had it.

**Fix.** A command that can see all the folders audits them again. Otherwise each keeper reports the nodes whose traces are sealed and whose ledgers pass SQLite's check, and the rest are unchecked. Keepers wait for every machine.

**Cost.** Such a resume takes `--wait` seconds if a machine stays away. Where no machine sees all the folders, damage within a trace, or an older ledger in a ledger's place, shows only once they are copied together for `check`.

**Test.** `test_a_finished_run_does_not_pass_without_its_files` and the late machine in `tests/cluster/test_folder_states.py`.
