# After a crash, only 512 open pairs got a verdict by name

**Found by** an outside check with 1,024 memories at each site: 125 of 637 pairs got none.

**Cause.** The follower cut its notes down to what fitted one message.

**Fix.** It sends them in parts, and a restarted end goes on asking until it has all. The chains that may have opened at one end only, which had no bound at all, go in the same parts.

**Cost.** One more round trip at a restart for every 512 such pairs.

**Test.** `test_however_many_pairs_only_the_follower_has_noted` in `tests/gateway/test_verdicts_after_crashes.py`.
