# A takeover skipped simulated time, and sometimes far too much

**Found by** a tester, who once saw the time jump by about 1e9 ms. The usual skip of ten wall seconds' worth was a known issue.

**Cause.** Every host went on after all reservations, and those covered 10 to 12 wall seconds. Two of those seconds were taken at the measured
speed, which is up to 10,000 while an idle machine hurries or skips. A restart just then skipped to that mark, and the others hurried there in turn.
We reproduced the inflated mark, but not a jump as large as the tester's.

**Fix.** The mark's stride is at most its margin, which follows the allowed speed. Where there can be a takeover, the two together end by the time that
one can come. A survivor hands over the time that it has really used, and does not skip its own reservation.

**Cost.** With the default of 4 seconds, a host without a majority stops its time after 1.5 to 3 wall seconds, and not after 10. So does one whose
majority takes that long to sync.

**What is left.** The machines then hurry through 12 base timeouts, so that the sites reconcile soon. A second reader found that the first test left those out,
and that a slow restart would have excused the old skip. One test now holds the time and bounds the skip by a constant, and another bounds all the time that passes.

**Test.** `tests/cluster/test_skipped_time.py`.
