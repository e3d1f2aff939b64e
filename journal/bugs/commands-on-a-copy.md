# Commands given to a copy of a folder hit the live original

**Found by** an outside check of the operator's tools.

**How it showed.** `fault copy wipe ...` wiped the original's ledgers, and `up --out copy` said that it was up already.

**Cause.** A command found the hosts by the addresses and the key, which are copied with the folder. So is the run's identity.

**Fix.** `cluster.json` says where it was written: the inode, and the machine and path. A folder that matches neither is a copy. `status`, `fault` and `down` refuse it, and `up` starts a cluster there with a new key.

**Cost.** A copy of `key` and `cluster.json` no longer controls a cluster from elsewhere. A block-level snapshot that is mounted on another machine keeps its inodes, so it needed [another proof](a-copy-has-all-that-is-written.md).

**Test.** `tests/cluster/test_live_folders.py`, which also renames a launcher's folder.
