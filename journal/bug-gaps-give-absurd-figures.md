# Gaps in both sites' traces gave a mean wait of 1e13 ms, and no pairs

**Found by.** The outside check of the fixes for hosts and traces.

**How it showed.** After `traces/` was lost, the rate of pairs was 0 even for the time after the gap. After a second gap the mean
wait was absurd, or negative.

**Cause.** An entry may have reached a disk during a gap, so it was dated to the gap's start. If the other site had a gap too,
that was done for every later entry, and a trace without a beginning starts at minus infinity. Waits from there overflowed their
sum.

**Fix.** The first sync after a gap shows what the disk held by then, so later entries keep their times. A request that seems to
have ended before it began is left out of the waits.

**What is left.** After a lost disk the old rule holds, so there the rate of pairs can still be too low. The summary lists the
gap, and the status is 1.

**Cost.** None.

**Test.** `test_no_wait_is_made_up_for_a_request_that_ended_in_a_gap` and the test after it in
`tests/audit/test_missing_evidence.py`.
