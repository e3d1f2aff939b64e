# A spare with a full disk inherited nodes that it could not start

**Found by** an outside check of takeovers, on real small disks.

**How it showed.** Of five machines one was a spare with a full disk. When another was lost, all its nodes went to the spare and stayed down.
`status` named neither the disk nor a wait.

**Cause.** Every voter was an heir, and a spare is preferred. Its host then waited for room before it listened again, so it could say nothing.

**Fix.** A spare with a full or failing disk counts for nothing when a takeover is proposed: it is no heir, no part of the majority and no holder of a mirror.
Another machine with such a disk inherits only if no sound one can. A spare starts again without waiting for room. `status` warns of its disk, shows a
stuck host as `silent`, and no longer says that the cluster waits for a stuck spare or that a full one refuses requests.

**What else was tried or thought.** Leaving it out of the heirs alone was not enough. If the heirs need its vote or its mirror in order to start, the takeover
stops their own nodes too.

**Cost.** No takeover begins while it depends on such a spare.

**Test.** `test_the_sound_machines_inherit_beside_a_spare_with_a_full_disk` in `tests/cluster/test_surviving_a_takeover.py`, and the rules in `test_spares_and_voters.py`.
