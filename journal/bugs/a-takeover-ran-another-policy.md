# A takeover ended the cluster, or changed its policy, if Polars had read the table

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** A policy read its table with Polars, or found it with `glob`. After the file was deleted, the loss of one machine
ended all hosts, and `host.log` gave no reason. After an edit, the survivors silently ran another policy.

**Cause.** A host imports the modules again after a takeover, and [had kept](a-takeover-read-a-policys-data-again.md) only what Python's `open` had read.
It logged no failure until it was listening again.

**Fix.** A host also keeps a copy of the functions, with their values and what their caches hold, and the [record](resume-mixed-two-tables.md) that a checkpoint has.
If the new import fails or does not fit the record, the copy takes its place. The trial after a takeover no longer ends a host, and a host that
cannot start again says why in `host.log`.

**What else was tried or thought.** The import is still done first, since it may set up a library, and since a lock or a connection cannot be copied. The copy takes
those from the new import.

**What is left.** The hosts stop, and say why, if the table has changed and there is no copy, as when an object holds a connection. A file that is read
in every call, or first read after the trial, is read as it is then, with or without a takeover.

**Locks.** An object that held a lock had no copy either. The copy now gets a new lock, since a lock holds no data. Taking every other such part from the new import was
rejected: a connection or a solver within an object may have been filled from the changed table, and the hosts would then run another policy in silence.

**Filled connections.** A try of that showed the same mistake at a module's top. The copy took an SQLite database in memory, or any native library's object, from the new
import, which had filled it from the edited table. Such a database now gets its first contents back. Any other native object leaves the policy without a copy, so the hosts stop and say why.

**Cost.** Each host keeps the copy in memory.

**Test.** `tests/cluster/test_keeping_a_policy.py`.
