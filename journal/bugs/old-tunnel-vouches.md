# A crashed launcher's folder, or a snapshot of a dead host's, commanded another cluster

**Found by** an outside check of the fixes for hosts.

**How it showed.** A cluster's hosts crashed, its folder was copied, and the copy's hosts were started by hand with the same key. While the old
tunnel lived, commands given to the crashed folder acted on the copy, and that tunnel put clients through to it. A block-level snapshot of a dead host's folder
acted on the original.

**Cause.** The lock on a folder was taken for a host's, but on a launcher's folder it is the tunnel's. A dead host's folder needed only its last reservation, which a snapshot has too.

**Fix.** A launcher's lock proves nothing. If the hosts' folders within it refute it, it is believed only if some host that answers was launched from that very
folder, by boot, device and inode. That keeps the case which had stood in the way, of one host that is started again elsewhere. The launcher's tunnel makes the same check
for each client. A dead host's folder must also be proved by a running host's folder beside it or, if none is there, be on its own machine.

**Cost.** A dead host's folder is refused on another machine that sees no running host's folder beside it. Each connection through a launcher's tunnel first tries a lock.

**What was left.** A snapshot with no running host's folder in it or beside it passed on a clone with the original's host name, until [its network card](a-copy-has-all-that-is-written.md) was compared.

**Test.** `tests/cluster/test_live_folders.py`, from the old tunnel to the absent host's folder.
