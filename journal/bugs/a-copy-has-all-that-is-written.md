# A stopped folder, or a snapshot, commanded another folder's cluster

**Found by** an outside check of the operator's tools, and by reading what the [first fix](commands-on-a-copy.md) compared.

**How it showed.** A stopped folder was copied, and the copy's hosts were started by hand with the same key and hosts file. `fault` on the stopped
folder then killed a node of the copy. A block-level snapshot on another machine passed for the live folder in the same way.

**Cause.** A folder was judged by what was written in it and by its inode. The stopped folder was where it had been written, and a snapshot has the inode.

**Fix.** Once hosts answer, a command wants a proof that they run in this folder. The folder's lock is one. Where it sees no lock, as on a shared file
system with local locks, it has the host touch `cluster.json` and looks for the change. A launcher's folder is proved by a host's folder within it, and without
one it must be on the launcher's machine. The folder of a dead host must have the reservation that the others last recorded for it.

**What else was tried or thought.** A token that the caller writes would have kept `down` from a cluster with a full or failing disk. The lock alone would
have refused a login node on a file system with local locks.

**Clones.** A snapshot of a launcher's folder that holds no host's folder, or of [a dead host's](old-tunnel-vouches.md), still passed on a clone with the same host name. That looked like the machine
after a reboot. But two machines on one network need two network cards, so a folder now records the permanent addresses of its machine's cards, and one must still be there.
`/etc/machine-id` is cloned with the disk, and the firmware's identity can be read only by root. To refuse every folder after a reboot would keep `down` from whoever had restarted a laptop.
A clone that also has the card's address, or a machine that shows no card, cannot be told from the original by anything that it can see.

**Cost.** A launcher's folder with no host's folder in it is refused once its machine has both rebooted and changed its name, or all its cards. Any host's folder still serves.

**Test.** `tests/cluster/test_live_folders.py`, from the stopped folder to the shared one.
