# A host's start opened a ledger that was not there

**Found by.** `test_an_heir_that_has_lost_the_placement_takes_the_others`. No release has the bug.

**Cause.** A start compares each site's last write with the note in the machine's memory. A host that has lost its map looks for every site in each of its shards' folders,
and so opened files that do not exist. It ended with "unable to open database file".

**Fix.** A missing file has no writes. Its folder then cannot prove that it is the latest, which is the safe answer.
