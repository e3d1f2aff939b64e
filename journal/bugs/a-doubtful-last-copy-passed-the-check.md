# `status --check` passed though a ledger's last copy might be old

**Found by.** The project's own list of limits, and an outside reader who saw that the check could fail all the same.

**How it showed.** One of three machines was frozen, the others served on, and then lost their folders. The cluster went on from the frozen machine's ledgers. A host's log had a warning, and `status --check` passed.

**Cause.** Such a folder looks like one after a power cut, so the heir cannot know of a loss, and only known losses got a notice.

**Fix.** A doubt now gets a notice too, which fails `status --check` until it is acknowledged. There is a doubt if a ledger goes on from one copy that no living host vouches for.
There is one too if it goes on from two, and the council may have forgotten a later list. Two copies that agree under a council that remembers are within the promise, so a power cut with one lost disk gives no notice.

Our first rule also doubted a machine's own folder that `down` had closed, if the other copies had been deleted. `test_no_site_goes_back_or_moves_whichever_record_is_deleted` failed on that.
Such a folder has all of the last epoch that the council knows, so it gives no doubt unless the council may have forgotten a later one.
The same test then failed at its last step, which deletes the council's logs too. But a later epoch would have left ledgers in some machine's folder, so forgetting counts only if a folder is missing, empty or a copy.

The requests themselves cannot be brought back, since every disk that had them is gone.

**Cost.** After a power cut that also loses two of a ledger's three disks, or one of two, the operator must acknowledge a doubt although nothing may be lost. The audit lists it as unchecked.

**Test.** `test_an_heir_says_so_if_the_only_copy_is_of_a_machine_that_died_earlier` in `tests/copies/test_copies_on_disk.py`, and the first test of `tests/cluster/test_stale_hosts.py`.
