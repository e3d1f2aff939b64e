# A host that lost its traces too still overwrote its mirror

**Found by** a tester of the fix for [lost files under a running host](live-loss-overwrites-mirror.md), who deleted `traces/` along with `disks/`.

**Cause.** Whether the mirror was asked rested on a note in the same folder, which was lost or set back with the rest. The same fix also left a machine without
a mirror for good if the file of a dead site was lost, or its write log was damaged: no mirror was made of such files, and nothing mended them.

**Fix.** The host and the mirror's client go by the writes that they have seen, too. The client has the host mend any site whose files lack one.
A survivor of a takeover whose folder has become a copy asks its mirror about every site.

**Cost.** None beyond that of the first fix.

**Test.** In `tests/cluster/test_lost_copies.py`, the deleted files with deleted notes, and `test_a_dead_sites_lost_file_does_not_keep_its_machine_from_a_new_mirror`.
