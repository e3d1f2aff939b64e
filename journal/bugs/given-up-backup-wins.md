# One folder from a given-up backup overwrote the sound machines' ledgers

**Found by.** An outside check of the operator's tools, and then the check of the first fix.

**How it showed.** A cluster was restored to Monday's backup and used. One machine then got its folder from Tuesday's. `up` exited
with 0, and 6 of 12 confirmed requests were unknown at both ends, some of them on a machine that nobody had touched.

**Cause.** The copy with the latest write wins, and Tuesday's writes had later simulated times than the restored cluster's.
Nothing told the two histories apart. An earlier try had kept the current history by luck, and the manual's caveat had been
dropped on that evidence.

**Fix.** A reservation lists its machine's last six starts from a copied or empty folder, each with a random number. Two
reservations of one machine have parted if each has gone on where the other has never been. Heartbeats carry both machines'
reservations, and hosts whose folders have parted do not listen to each other, so nothing is exchanged before the refusal.

**What else was tried or thought.** The first fix kept only the last such start, and compared counts. Counts of two histories say
nothing of each other, so a given-up history with a restore of its own still won. Treating every copied folder as empty would lose
data where a folder has been moved and its mirror is gone.

**What is left.** Six is what fits in a reservation's line. After more restores of one machine, a given-up folder can pass for an
old one. A restore from block-level snapshots is not seen as a restore.

**Cost.** Up to 500 bytes in each heartbeat.

**Test.** `test_a_folder_from_a_backup_that_a_restore_has_given_up_is_turned_away` in `tests/cluster/test_backups_of_machines.py`,
and the tests of reservations there.
