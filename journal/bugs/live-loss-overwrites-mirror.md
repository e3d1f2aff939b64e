# A running host overwrote its mirror with empty files

**Found by** a tester of the core and one of the operator's tools, who each deleted `disks/` under one of three hosts. Two sites of that machine lost their ledger for good.

**Cause.** Only a host that started asked the mirrors. A running one treated a real loss like an injected `rollback`, and the site's next write replaced the mirror.
A survivor that started again in a takeover did not ask either.

**Fix.** All three restore through `cluster/host/restoring.py`. No mirror is made of a disk that lacks its site's last write.

**Cost.** The site stays down while the machine with the mirror is away, and the machine's other sites cannot move to a new mirror meanwhile.

**Test.** The two about lost files in `tests/cluster/test_lost_copies.py`.
