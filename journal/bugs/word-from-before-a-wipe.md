# A site believed what its peer had said before a wipe

**Found by.** 4,000 new cases of `swapchain explore`, from seed 715000000. Three broke the third promise: a site was told that a request was accepted 2 to 30 ms before it was on both disks.

**Cause.** Since [entries may leave before they are durable](../fewer-crossings.md), each update says how much of its sender's stream is. In these cases some entries were lost on the way, the word that they were durable
arrived, and their author's disk was then wiped. Its restored stream was shorter than that word, and the peer still believed it. So the next entries counted as durable as soon as they came.

The Spin model forgets the word at a restart, and even has a switch, `BELIEVE_AN_OLD_SYNC`, which shows why. That one line had never been carried over to the code, and the list of the code's guards had no entry for it.
It takes a loss and then a wipe before the retry, so the earlier thousand cases had missed it. No release has the bug.

**Fix.** `LedgerReplica._fence` forgets it.

**Test.** `test_word_from_before_a_wipe_does_not_count_for_later_entries`, which is also among the guards.
