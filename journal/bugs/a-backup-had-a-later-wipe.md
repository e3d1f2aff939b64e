# A backup had a wipe from after its time

**Found by** an outside check of backups.

**How it showed.** Both sites were wiped a second after `backup` had chosen its time. Every cluster that was restored from the file carried out that wipe.

**Cause.** The fault logs were cut at the backup's time, but the faults and heals of the map were not, and the map was read later.

**Fix.** They are cut too. The backup's time is also no earlier than any fault that had been given when it began, so the cut drops none of those.
Notices of lost ledgers are read before the logs, which make the backup begin again if a loss came after its time. It may wait 0.4 wall seconds longer.

**Test.** `test_a_wipe_of_both_sites_after_its_time_takes_nothing_from_a_backup` had missed it, because it held the command only after the map was read. It now holds it before.
