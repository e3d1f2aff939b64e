# No warning of a restore onto several machines

**Found by** an outside check of backups.

**How it showed.** `up --hosts` of a restored folder did not say that later data is gone. With a hosts file of one line, the audit also called every trace damaged.

**Cause.** The warning came from the clock's mark, which `move_in` writes anew and moves on. A single machine goes on in that very folder, and found its traces to end before the mark.

**Fix.** Each shard warns at its first start after a restore that the lineage records. For one machine, `move_in` leaves the mark and the audit's checkpoint alone. It costs nothing.

**Test.** `tests/released/test_restoring.py`, with no hosts file, one line and two.
