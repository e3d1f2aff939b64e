# A host that was not let in had replaced its folder's key

**Found by** reading the fix that turns a host away before it writes.

**How it showed.** A host with other options or a wrong key started before the others. It was refused, but `cluster.json` and `key` were already its own.
Likewise, ports that clashed under two names of one machine failed only as `cannot take port`, in a folder that had been made.

**Cause.** A host writes both files as soon as it listens, so that `status` and `down` reach it while it waits. The hosts file compared addresses as text.

**Fix.** A host or a keeper that is turned away, or gives up without having met anybody, puts both files back. A host with a new folder first checks which
other lines lead to its own machine.

**What else was tried or thought.** Writing the files only after joining would have left a waiting host out of every command's reach. The names cannot be compared
by the launcher, which may resolve them differently.

**Cost.** None. A host that is killed while it waits still leaves its own files.

**Test.** `tests/cluster/test_turned_away.py`.
