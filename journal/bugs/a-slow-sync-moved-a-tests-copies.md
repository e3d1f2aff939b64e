# A slow sync moved a test's copies

**Found by** `test_a_sound_disk_is_not_blamed_while_a_busy_sites_lost_file_awaits_its_copies`, with overloaded cores and syncs that stalled for up to 3 s.
It kills a shard's two holders, and then waited in vain for the shard to miss their copies.

**Wrong guess.** When it first failed, we blamed the seconds between the two kills, and froze both holders at once. It failed again.

**Cause.** The map showed that the shard had just changed its holders. An owner replaces one that is silent for a second, and the former ones keep
their copies until the new ones are whole. So the test killed the new holders, and the file was rightly mended. On five hosts, one stall of 2 s moved the
copies of every shard.

**Fix.** The seven tests that pick on a holder of five machines replace a holder only once the council has lost it. The same stall then moved none.
Their assertions are unchanged.

**Another test** expected `down` to find a request open after a relay's death. Its four clients ask in step, and once all four had their outcomes
on both disks just then. It now has a request for 100,000 pairs too.
