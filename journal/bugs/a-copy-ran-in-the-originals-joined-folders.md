# A copy ran in the original's folders of joined machines

**Found by** an outside check of the operator's tools.

**How it showed.** After `cp -a lab trial`, `up --out trial` started the machines that had joined in `lab/host-N`. A wipe in the trial took ledgers from the original. After `mv`, they started empty.

**Cause.** The roster has a joined machine's `--out` as an absolute path, while the others' folders follow the launcher's.

**Fix.** A path within the launcher's folder follows that folder. If a machine joined with another `--out`, a copy under a new name is refused, since nothing says where that machine's copy is. That is the cost.

**Tests.** The last two in `tests/cluster/test_restored_folders.py`.
