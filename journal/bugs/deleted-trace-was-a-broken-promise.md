# A trace that was deleted while its node ran gave false verdicts

**Found by** a tester of the operator's tools, and by a developer on the same day.

**How it showed.** After `rm traces/*`, `down` reported thousands of violations. Without an idle relay's trace it passed. Without the
folder `traces/`, no node could be restarted, and `down` exited with status 3. An older trace that was put back did the same as a deleted one.

**Cause.** The node wrote on into the deleted file. Its next start, or the seal, made a new one that passed for whole.

**Fix.** The host makes every trace at the start, and each node tells it its trace's length. A trace that is missing or shorter when its
node dies or starts is sealed with a gap. A round takes a missing trace for a gap, and under `sim` the deleted part becomes a hole. A missing
`traces/` or `faults/` is made again.

**Cost.** A node's counters take two cache lines. What a node records between the deletion and its next start is lost. If a round has
missed its trace, the gap lasts to the end of the folder's life.

**What was left.** Rounds misjudged an older copy of a trace, which [`reached`](trace-did-not-show-its-shortfall.md) now tells.

**Tests.** In `tests/cluster/test_lost_traces.py`, from `test_traces_that_are_deleted_under_a_running_cluster` to the test of rounds. Also
`test_a_trace_that_is_deleted_while_sim_runs`, `test_a_returned_trace_does_not_hide_that_the_heirs_was_deleted` and
`test_a_folder_of_faults_that_is_deleted_under_its_host`.
