# One spoilt file made `up` crash, or start only halfway

**Found by.** An outside check of the operator's tools saw seven cases. Trying every file as missing, empty and junk found more.

**How it showed.** A damaged `faults/live.json`, fault log, `reservations` or `placement.json` gave a traceback, and a damaged `host.json`
gave one at `down`. A missing `traces/` or `faults/` failed after the folder had been changed. With one site's ledger file copied over
another's, the audit said that a promise was broken.

**Cause.** Each file was read only when it was needed. A ledger file did not say whose it was.

**Fix.** `cluster/host/inspection.py` reads all that a host cannot mend before anything is written, and names the file. `up` does that
for every machine's folder that it can see. A host makes missing folders again, and one machine needs no old key. A ledger file
has its site's number in its header, and another site's counts as damaged.

**Cost.** If one machine's folder is damaged and the launcher can see it, `up` starts no other machine either.

**What is left.** A host whose folder the launcher cannot see refuses only for itself, and the others go on.

**Test.** `test_with_any_file_spoilt_up_loses_nothing_or_names_it_and_changes_nothing` and
`test_another_sites_ledger_file_counts_as_a_damaged_one` in `tests/cluster/test_starting_again.py`.
