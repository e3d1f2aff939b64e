# Nodes that had never booted left gaps in the audit

**Found by** a run of the test suite on a machine with ten times as many busy processes as cores. Five tests of clusters failed, in four files.

**How it showed.** `down` gave status 1: "aspen's memories and what its clients were told until 0.001 ms: its trace is cut short or damaged". Each log also said that the other machines had gone on without that one, before it first ran.

**Cause.** A starved shard was ended during its first start, and started again in the same folder. Some of its nodes had yet to write their first record. The new shard took an empty trace for one that had been deleted, and marked all of its traces as incomplete.

**Fix.** The clock's mark is on the disk before any node gets there. If it shows that time never began in this folder, an empty or missing trace has lost nothing. Any other reason for doubt, such as a power cut or a copied folder, still counts.

**A wrong guess.** We first took these for five flaky tests, or for the slow heir of a drain. The times of the gaps, all at the very start, gave it away.

**Test.** `test_a_node_that_never_booted_has_lost_no_records` in `tests/cluster/test_lost_traces.py`.
