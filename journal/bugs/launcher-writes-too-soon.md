# A launcher that was refused had already overwritten the key

**Found by** an outside check of runs on several machines, and a later tester.

**How it showed.** A refused `--resume --hosts` locked `status` and `down` out of a run that was going, or left a run that could never be resumed. So did `up --out` during a takeover, or while the launcher's network was down.

**Cause.** The launcher wrote a new key and the new machines before any host had answered. A takeover also let go of the folder's lock for a moment.

**Fix.** A used folder keeps its key, and the launcher changes nothing there until a host is running. A host keeps its lock through a takeover, and a keeper locks every folder that it takes over.

**Cost.** A launched cluster's key no longer changes at each `up`.

**Test.** `test_a_refused_resume_leaves_a_run_that_is_going_within_reach` and `test_up_while_no_host_answers_keeps_the_key` in `tests/cluster/test_live_folders.py`.
