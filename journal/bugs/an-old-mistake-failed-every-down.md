# An old mistake failed every later `down`

**Found by.** An outside check. It was the price of [keeping mistakes in the map](a-handover-hid-a-rules-mistakes.md), and we had thought it fair.

**How it showed.** A rule raised one exception and was mended. Every later `down` still exited with status 3 and the old traceback, so no script could tell a clean stop from a broken promise. A node's own error did the same.

**Cause.** What the cluster has learnt only grew, and nothing said that somebody had been told.

**Fix.** A mistake or an error fails the next `down`, and no later one. Once there is a summary, each shard notes in its folder how many mistakes it has covered, and the next start takes that to the map.
Later summaries count them as `earlier_policy_errors`, and say that the figures include that time. A crash, a handover or a backup reports nothing, and so clears nothing.

**What was rejected.**

- Tying mistakes to the sealed code. A rule that failed once on an odd request would fail every `down` until somebody edited it, and an edit after a crash would hide a mistake that nobody had seen.
- Clearing them with `status --acknowledge`. The user has been told by then, and would have to bring the cluster up to say so.
- Subtracting one total. The map's count for a lost shard can be below what a summary had, and the difference would then hide new mistakes.

**What is left.** A folder of 0.5.0 has no such note, so its old mistakes fail one more `down`.

**Test.** `test_a_mistake_fails_one_down_and_is_then_only_counted`.
