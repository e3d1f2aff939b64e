# With `disks/` on another file system, one lost file ended the cluster

**Found by.** An outside check of the operator's tools.

**How it showed.** The host died of "Invalid cross-device link", and so did every later `up`. No data was lost.

**Cause.** Mending renames files between `disks/`, `mending/` and `damaged/`. The same reading showed that a machine that was
taken over renames `disks/` itself, after which a relative link leads nowhere and its ledgers are not handed in.

**Fix.** Files are moved by a copy and a sync where a rename cannot do it, and a mended file takes its place by a rename within
`disks/`. A link is made absolute before it is set aside. A mount point cannot be
renamed, so its files are copied, synced and then deleted.

**Cost.** None on one file system.

**Test.** `tests/cluster/test_linked_disks.py`, and `test_its_disks_are_found_behind_a_relative_link` in
`tests/cluster/test_damaged_mirror.py`. The test after that one has a mount point.
