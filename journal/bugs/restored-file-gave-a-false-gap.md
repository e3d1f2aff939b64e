# A ledger file that came back from its mirror gave whole traces a gap

**Found by** a developer as a lead, and shown by a tester of the core.

**How it showed.** One ledger file of a stopped machine was deleted, and the next start restored it. Every later `down` exited with status 1,
and listed a gap of a microsecond in each of that machine's traces.

**Cause.** The host took any restored write as a sign that its whole folder was an old copy.

**Fix.** A folder that was closed in order counts as old only if a restored write is later than its end, or if the others know of a later use.

**Cost.** After a restore, the host reads each disk's last write once more.

**Test.** `test_a_ledger_file_that_comes_back_from_its_mirror_costs_no_trace` in `tests/cluster/test_evidence.py`.
