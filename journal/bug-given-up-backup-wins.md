# One folder from a given-up backup overwrote the sound machines' ledgers

**Found by.** An outside check of the operator's tools.

**How it showed.** A cluster was restored to Monday's backup and used. One machine then got its folder from Tuesday's. `up` exited
with 0, and 6 of 12 confirmed requests were unknown at both ends, some of them on a machine that nobody had touched.

**Cause.** The copy with the latest write wins, and Tuesday's writes had later simulated times than the restored cluster's.
Nothing told the two histories apart. An earlier try had kept the current history by luck, and the manual's caveat had been
dropped on that evidence.

**Fix.** A reservation names the first epoch since its machine last started from a copied or empty folder. Two reservations of one
machine have parted if each has gone on past the other's such epoch. Heartbeats carry both machines' reservations, and hosts whose
folders have parted do not listen to each other, so nothing is exchanged before the refusal.

**What else was tried or thought.** Treating every copied folder as empty would lose data where a folder has been moved and its
mirror is gone. A list of all restores, spread by heartbeats, would need storage and a majority of its own, which reservations
already have.

**What is left.** Only the last restore is on record. If that machine is restored once more, after the new history has outlasted
the given-up one, the given-up folder passes for an old one. A restore from block-level snapshots is not seen as a restore.

**Cost.** About 200 bytes in each heartbeat.

**Test.** `test_a_folder_from_a_backup_that_a_restore_has_given_up_is_turned_away` in `tests/cluster/test_backups_of_machines.py`.
