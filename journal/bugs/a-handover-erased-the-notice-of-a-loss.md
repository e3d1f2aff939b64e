# A handover erased the notice of a loss, and the check ignored it

**Found by.** An outside check of the operator's tools.

**How it showed.** `status` warned that ledgers may have lost confirmed requests, while `status --check` passed. After a rolling restart, neither `status` nor `down` had the notice.

**Cause.** The notice was only in the shard's `losses.txt`, and an heir has a new folder.

**Fix.** The map [keeps it](a-handover-hid-a-rules-mistakes.md). The check fails and the alert fires until `status --acknowledge` is given, which the map keeps too. `status` and `down` still list it then.
A later loss may have the same words, so each notice counts the acknowledgements that it needs.

On one machine there was no notice at all, even with every disk deleted, as a tester of live clusters also found. There is one now if two sites lose their files at one start, or within 10 wall seconds. The audit does without it, since it sees that loss itself.

**Cost.** A script that waits for the check now waits for an operator after a loss.

**Tests.** `tests/cluster/test_learnt.py`, and `test_the_check_fails_after_a_loss`.
