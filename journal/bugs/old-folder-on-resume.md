# A machine with an old folder was thrown out of a resumed run

**Found by** an outside check of runs on several machines.

**How it showed.** Its host exited with status 2, though the others had the whole checkpoint.

**Cause.** A keeper kept its sites' disks if `in-place.json` named the right generation, which an old copy does too.

**Fix.** A keeper trusts only files that its own process has put in place. After a restart it builds the disks from the checkpoint's copies. `in-place.json` is gone.

**Cost.** A resume writes the ledgers anew.

**Test.** `tests/cluster/test_durable_runs.py` puts old copies back on two machines of three.
