# On one machine, wipes fired again once their log was lost

**Found by** an outside check of the operator's tools.

**How it showed.** Two wipes with `--when` had fired seconds apart, one at each end of a ledger. The fault log was then deleted, as the manual
advises for a damaged one. At the next `up` both fired again at one moment, and the ledger was gone.

**Cause.** Only a host among several doubted its log. One alone believed it even when `traces/faults.sums` showed that it was missing or short.

**Fix.** Such a host now treats earlier faults as a host with an old folder does: it drops those with `when`, and the others change no disk. The
loss stays noted, so a later start does not bring them back.

**Cost.** In a folder that has once lost its fault log, a waiting fault is dropped at every later start. If `traces/faults.sums` is lost
together with the log, the folder looks like an earlier release's in which nothing has fired. [A later fix](wipes-fire-again-without-a-checksum.md) tells them apart.

**Test.** `tests/cluster/test_lost_fault_log.py`.
