# A takeover deleted the write log under a backup

**Found by** an outside check of the manual's recipe for a live copy.

**How it showed.** A slow backup held the log's lock and had copied the sites' files. Another machine was then taken over. The restored folders lacked requests from before the backup.

**Cause.** Only the mover and rollbacks took the lock. A host that starts or stops moves the log and deletes it, and a returning machine renames `disks/`. Neither took it.

**Fix.** Nothing deletes, overwrites or renames the log without the lock, so `down` and a returning machine wait for the backup. A host that starts under the lock does not wait. It copies the
log's writes into the sites' files, and goes on in the same log, behind its last batch. Both laps count as unmoved, so neither is overwritten before the mover has had the lock.
The appender first writes the lap again, since its last batch may have had a sync that failed.

The recipe now checks that the file that it has locked is still the log. It could otherwise wait for a host's lock, and get that of a deleted file.

**What else was thought.** A starting host could simply wait too, which takes one line. But then one backup would keep every site silent after a loss, for as long as it lasts.
To start without touching the sites' files, every step of joining would have to read a disk together with its log.

**Cost.** The one file that the backup is reading at that moment can be torn. That is noticed as damage at the restore, and the peer or the mirror gives it back.
A host that finds a damaged file waits for the backup after all, since it must put the log aside.

**Test.** The backup in `tests/cluster/test_deleted_files.py`, and the last two in `tests/cluster/test_write_log.py`.
