# A hole in a trace stopped the live audit from reading on

**Found by** an outside check of the operator's tools.

**How it showed.** After a power cut had left a blank page in a trace, the rounds of the next use never read that node's later records.

**Cause.** A round took the first blank for the end of a growing trace. A round that ended within a gap also did not know of the gap, and
took the lost records for acts that never happened.

**Fix.** A reader first finds the last record, so any blank before that is a hole. A round looks one record past its end for a gap.

**Cost.** None.

**Tests.** `test_rounds_read_on_behind_a_gap_wherever_they_end` in `tests/audit/test_damaged_folders.py`, and the last of
`tests/cluster/test_evidence.py`.
