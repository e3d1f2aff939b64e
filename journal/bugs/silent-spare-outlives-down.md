# A silent spare outlived `down`

**Found by** reading the fix for a spare with a full disk.

**How it showed.** A spare whose disk had failed for 15 s was still running after `down`, and only SIGTERM ended it.

**Cause.** It sent no heartbeats, so it heard none that counted, and the leader of the audit sent the summary only to spares that it had heard.

**Fix.** The leader calls every spare. A silent one ends on that call, without waiting for its disk to take the summary.

**Cost.** `down` takes up to 2 s longer while a lost machine is paused or its packets vanish.

**Test.** `test_a_spare_that_has_fallen_silent_ends_with_the_others` in `tests/cluster/test_surviving_a_takeover.py`.
