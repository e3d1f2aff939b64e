# A damaged trace, an emptied disk or a lost fault log gave violations

**Found by** a developer, with a test that damages each file of a sound run in six ways.

**How it showed.** A changed byte in a trace was taken for what the node had done. A ledger file of no bytes was taken for a disk that had
lost its entries. Without its fault log, a run with faults had broken promises.

**Cause.** Traces had no checksums, and nothing recorded which fault logs there had been.

**Fix.** The engine sums each page of each trace as the nodes stop, and `engine.json` has sums of the fault logs and the scenario. A damaged
page is a gap. Without a sound fault log, findings are listed as unchecked. The last audit checks each disk in full. Two gaps of one node no
longer hide the time between them.

**Cost.** The end of a run reads its traces once more, and each disk twice. A cluster that crashed has no sums for its last use. A fault log
that is deleted before `up` is not missed afterwards.

**Tests.** `test_any_one_file` and `test_what_lies_between_two_gaps_is_checked` in `tests/audit/test_damaged_folders.py`. The tests that
forge records now forge the sums too.
