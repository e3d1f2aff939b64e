# Two seconds of I/O errors ended a survivor of a takeover

**Found by** the witness, with seed 7103 and `--episodes 2 --cuts`, as soon as it drew failing disks.

**Cause.** A survivor starts again in a takeover, and a host that starts ends at its first I/O error. It waited only for a full disk, and only at one point.

**Fix.** A host that has been handed over executes itself again after any error of a full or failing disk, wherever in its start that comes.

**Cost.** None.

**Test.** `test_a_survivor_waits_for_a_disk_that_fails_as_it_starts_again` in `tests/cluster/test_surviving_a_takeover.py`.

**The witness was wrong too.** It did not know that a use or a cancel may be refused as `disk_error`, and neither did the table in `docs/clients.md`.
