# An upgrade under running hosts

**Found by.** An outside check of upgrades.

**How it showed.** After `pip install --upgrade`, `down` waited over a minute and ended in an `AttributeError`. The old host had imported the new release's auditor, and given it an old map.

**Cause.** The late import was only one case. A host also starts new Pythons for shards after a takeover, for the qubit server, the proxy, the tunnel and the user's code. Each ran whatever was installed by then.
The hash that ties a checkpoint to its build was read late too.

**Fix.** A host copies the package, and it and all its children import from the copy. So do the tunnel and the metrics server that `up` leaves behind. Copies are shared, and compared by their files' sizes and times.

**What was rejected.**

| Option | Why not |
|---|---|
| Import everything at the start | It misses the new Pythons, and NumPy would slow the fork of every node. |
| Fork all children from one early process | Polars cannot be forked, and the shards would no longer be the host's children, which the kernel ends with it. |
| A zip file in memory | Compiled modules cannot be loaded from it. |
| Hard links | An editable install, or `rsync --inplace`, changes the files under them. |
| A copy in the run's folder | That disk may be full or mounted `noexec`, and every host would pay for a copy at each start. |
| One lock for all copies | A host that is stopped while it holds the lock would hold up every other host of the machine. |

**Cost.** About 20 MB for each installation that is in use. The first copy took 0.3 s of processor time, and finding it again 0.014 s.

**What is left.** Python and the libraries are not copied. A cleaner of /tmp that ignores locks, unlike systemd's, can delete files from under a host after some days.
A command that is to start hosts on the installed package from within a host must take the copy out of `PYTHONPATH`.
Hosts of 0.5.0 and earlier cannot be mended afterwards. Their `down` still waits, but then says in plain words that the nodes have stopped and that `check` audits them.

**Tests.** `tests/cluster/test_upgrades_and_logouts.py` replaces every file of the package with one that exits, and then loses a machine.
