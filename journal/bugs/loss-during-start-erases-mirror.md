# Files that were lost while a host started were never restored

**Found by** a tester of the fix for [lost files under a running host](live-loss-overwrites-mirror.md), who deleted them as a survivor started again in a takeover.

**Cause.** The host looked for lost files once, before it asked the mirrors. Just before its sites started it accepted whatever their files then held.

**Fix.** It accepts a loss only if it has asked the mirrors about it. A site with any other loss fails to start, and is mended as under a running host.

**Cost.** None.

**Test.** `test_files_that_a_survivor_loses_during_a_takeover_come_back_from_its_mirror`, at two more steps of the start.
