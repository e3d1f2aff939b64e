# Gaps in both sites' traces gave a mean wait of 1e13 ms, and no pairs

**Found by.** The outside check of the fixes for hosts and traces.

**How it showed.** After `traces/` was lost, the rate of pairs was 0 even for the time after the gap. After a second gap the mean
wait was absurd, or negative.

**Cause.** An entry may have reached a disk during a gap, so it was dated to the gap's start. If the other site had a gap too,
that was done for every later entry, and a trace without a beginning starts at minus infinity. Waits from there overflowed their
sum.

**Fix.** The first sync after a gap shows what the disk held by then, so later entries keep their times. A request that seems to
have ended before it began is left out of the waits.

That left the old rule in force after a lost disk, whose syncs show nothing of the kind. And a gap that began before the measurement
window still took all its pairs out of the window. In the test below the rate was 422 where it should be 509.

Now an entry is never dated before the identities in it, or in an earlier entry of its stream, were made. That needs no trace and no
sync, so it holds after a lost disk too. A pair within a gap is then dated too early by only the time that it was under way.

A tester then found that the tables still had times of -1e15 ms, also long after the gap if traces were dropped, and that a request which ended in a gap
had a made-up wait: the mean was 78.9 ms for a true 83.7. The rule above mends the first two. Such a request now has no wait, in the summary and in the tables.

**Wrong guess.** Leaving out only the requests whose outcome is dated within a gap missed those whose client was told just after the gap began.

**Cost.** The stored table of requests has one more column, which says whether the wait is known.

**Test.** `test_no_wait_is_made_up_for_a_request_that_ended_in_a_gap` and the three tests after it in
`tests/audit/test_missing_evidence.py`.
