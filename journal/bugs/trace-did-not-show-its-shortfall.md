# An older copy of a trace gave false violations

**Found by** a developer, whose tests of lost traces had two cases that were expected to fail.

**How it showed.** If a running node's trace was replaced by an older copy, the rounds of the live audit reported broken promises. So did
`up` and `down` after a crash, if the copy was from since the node's last start. While fixing this I found two more. `check` of a stopped
folder took a trace from an earlier stop for whole, and rounds read again the records of a trace that was deleted and then put back.

**Cause.** Only the time of a node's last start was on record, and the host looked at a trace only once its node was dead.

**Fix.** With every record, a node stores that record's time and the trace's length in `reached`, which it has mapped. Those pairs only grow, so
one comparison tells any older copy, however long it is. The host, `up`, the rounds and `check` all make it. The node's counters have the pair too,
and each round first renews `reached` from them, in case that was replaced as well. A node that finds its trace short as it starts leaves a blank
record. A round never reads records from before its start in a trace that has had a gap. `reached` replaces `traced`.

**What was rejected.** If the host wrote the file every second, a crash would leave the last second open. Neighbours' records could show that a
node was at work, but would then excuse real violations.

**Cost.** Three more stores for each record, one more mapped page for each node, and one more read of each trace's end in a round. None was measured.

**What is left.** A crashed folder whose traces and `reached` are all put back together cannot show it by those files. If a round has found a
trace short, the gap lasts to the end of the folder's life.

**Tests.** In `tests/cluster/test_lost_traces.py`, from `test_older_traces_that_are_put_into_a_crashed_folder` to the test of rounds, and
`test_a_trace_that_comes_back_after_a_round_is_not_read_twice` in `tests/audit/test_missing_evidence.py`.
