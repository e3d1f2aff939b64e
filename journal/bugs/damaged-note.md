# A damaged note made a host put aside a sound ledger file

**Found by** an outside check of the operator's tools.

**How it showed.** `traces/N.written` read as zeros on one machine, and the folder of its mirror was lost. The host put the whole, current `N.db` aside as
another run's, and the ledger was gone. With the zeros alone, `up` warned of a loss that there had not been.

**Cause.** The note is never synced, and any 16 bytes were believed. A file that has gone past the noted write without holding it counts as foreign.

**Fix.** The note has a checksum, and a damaged one counts as a missing one. That also holds for the mirror's note, `last-mirrored`.

**Cost.** Four bytes. No earlier release wrote such notes.

**Test.** `test_a_damaged_note_does_not_condemn_the_only_copy` in `tests/cluster/test_lost_copies.py`.
