# An older but longer trace passed for whole

**Found by** a tester of runs and their folders.

**How it showed.** `traces/` was moved away under a running cluster, a site restarted, and the files were moved back. `down` reported
thousands of broken promises with nothing unchecked. If the load had ended, it passed.

**Cause.** The host compared only lengths. After a gap it began a new trace, and the old one was longer than that.

**Fix.** The host remembers a time that each trace has reached: that of its node's last start, or of its last gap. A trace that ends
before that time is sealed with a gap.

**Cost.** The host reads the end of a trace once more when its node dies or starts. This was not measured.

**Test.** `test_a_longer_trace_that_is_moved_back_over_a_new_one` in `tests/cluster/test_lost_traces.py`.
