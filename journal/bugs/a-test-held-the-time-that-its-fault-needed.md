# A test held the time that its own fault needed

**Found by.** One run in three of the whole suite.

**How it showed.** `fault` exited with status 3: its fault was scheduled, but had not taken hold.

**Cause.** The test holds the time at 500 ms, so that its fault cannot end before a machine is lost. If the cluster got there
before the command, the fault was scheduled beyond the hold. The product's answer was true.

**Fix.** The hold moves to 100 ms after the fault's start, if that is later. The fault lasts 1,000 ms, and the assertions are the
same.

**Cost.** None.

**Test.** `test_a_fault_whose_time_ran_out_in_a_takeover_has_ended` in `tests/cluster/test_evidence.py`.
