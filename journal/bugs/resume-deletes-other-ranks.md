# Resuming a finished run on fewer machines deleted results

**Found by** an outside check of runs on several machines.

**How it showed.** Four hosts finished, and three were given `--resume`. The fourth's ledgers and traces were deleted, with status 0.

**Cause.** A keeper emptied the folders of all ranks that were gone, without asking whether the summary was of their files.

**Fix.** One rule holds for its own folder and for those: it is emptied only if the run ended without that rank, and only while the files that replaced it are whole. A folder of another run is refused.

**Cost.** None.

**Test.** `test_a_finished_run_is_only_audited` in `tests/cluster/test_folder_states.py`.
