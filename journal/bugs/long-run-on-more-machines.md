# A run that had dropped traces could not move to several machines

**Found by** an outside check of runs on several machines.

**How it showed.** `--resume` on hosts refused it, though every long run drops its traces.

**Cause.** One machine's audit keeps the states of the traces in its checkpoint, and several keep them beside it. Nothing converted them.

**Fix.** The parcel has the audit in the second form, and leaves out what was dropped. The folder keeps the first, so it can still be resumed alone.

**Cost.** None.

**Test.** `tests/cluster/test_durable_runs.py` compares the figures with `sim`'s.
