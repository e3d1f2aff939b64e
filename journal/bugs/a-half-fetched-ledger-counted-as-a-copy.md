# A half-fetched ledger counted as a copy

**Found by.** An outside check of the council and the copies.

**How it showed.** All hosts were killed. The owner came back with an empty folder, and one holder with an old one. The other holder was killed just as the owner began to fetch from it.
The owner went on from the old copy, and delivered requests were unknown, though the sound holder was only down.

**Cause.** An heir fetches into the site's own file. At its next try, its own host offered that part of a file as a tip, and with the old holder's that made the two that are enough.
The rule allows for one old copy, and the fetch had made a second. The same held if the heir was killed, or if a damaged file had been cut back to its sound beginning.
Only the note of the site's last write spoke against such a file, and that is neither synced nor present in a new folder.

The model fetched in one step. The simulator had an heir of its own, which was never killed in the middle.

**Fix.** Before a file is made anew or cut short, a synced `disks/N.partial` withdraws it. It counts again once it is whole and the folder has its stamp.
A withdrawn file is still a source of writes, and is chosen if it goes further than every other. A folder without a stamp is never one of the two either, which covers what an earlier release left half fetched.

Killing a mending at each step showed one more. It moved the damaged file away before the sound beginning was in its place, so a kill in between left an empty ledger. The one now replaces the other in a single rename.
The moving of laps, the dropping of copies, the unpacking of parcels and the conversion of a ledger's format were read for the same mistake, and each can be cut short and done again.

**Cost.** A start with missing files syncs the folder up to three times more. An heir in this story now waits for the sound holder. So does one whose `disks/stamp` alone is lost.

**Tests.** `test_what_an_heir_has_begun_to_fetch_does_not_stand_in_for_a_copy` and `test_a_kill_at_any_step_of_a_mending_costs_no_sound_write` fail at ae2e4e60.
The simulator now runs the real `Heir`, lets any fault come between two of its steps, and also cuts all power and deletes only the ledgers. It loses a write if the file is not withdrawn.
`copies.pml` fetches one write at a time, and has the counterexample `COUNT_THE_PARTIAL`.

**Wrong guesses.** The first idea was only to ignore folders without a stamp. That misses a folder that has kept its stamp and lost its ledgers. Fetching into a draft would have missed the files that a mending cuts short.
