# A restore mixed with the folders that had survived

**Found by** an outside check of backups.

**How it showed.** Three of five machines lost their disks, and a backup was restored on the first. If the council had decided anything since the backup, the survivors' map won, and a ledger of the backup started empty.
If it had not, the survivors' later writes were spliced onto the backup, and the audit reported broken promises.

**Cause.** The restored folder had the backup's lineage, so it looked like an old folder of the same history.

**Fix.** The first host adds a decision with a random name as it moves in, and the lineage notes its number. Every folder and every copy from before it is given up, even one that has decided nothing since.
A host that is not at work gives way to a restore that has yet to start, and its message names both ways out. A cluster that is at work turns the restore away.
Drawing the name in `restore` lost: a restored folder can be copied, and 0.4.0 has restored some already.

**Cost.** The operator must move the surviving folders away.

**Tests.** `test_it_parts_from_every_folder_of_the_original`, and `tests/cluster/test_odd_folders.py` for who gives way.
