# A test raced with the audit's tidying

**Found by** an outside run of `.ci/run` on a fresh clone, where `test_a_round_that_down_cuts_short_leaves_those_traces_to_the_last_audit` failed.

**Cause.** The test polled `audit/*/*-packed` with `Path.glob`, while each round of the live audit deletes the folder of the round before. Under Python 3.11, `Path.glob` raises `FileNotFoundError` if a folder that it has listed is gone when it looks inside. The product was right.

**Fix.** `any_file` in `tests/cluster/rig.py` uses `glob.glob`, which skips such a folder. The condition and its time limit are as before. A wait that looks into shards' folders uses it too.

**Test.** The test itself. The race was not provoked again.
