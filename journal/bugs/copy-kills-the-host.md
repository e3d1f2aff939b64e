# A file that was put back under a running site could kill the host

**Found by.** The seeded test of operators' acts, once in four full runs.

**How it showed.** The host died with nothing in its log, just after it had stopped a site whose files were being replaced. A copy
that goes on for two seconds showed it in 6 of 6 runs.

**Cause.** The host began to mend the files while the copy was still writing them. The signal was not recorded, but a copy cuts
`N.db-shm`, which SQLite has mapped, and that gives SIGBUS.

**Fix.** The host mends a site's files once they have not changed for a wall second, or after eight.

**What is left.** A copy that takes longer, or pauses for over a second, could still meet the mending. [A later fix](lost-file-fails-every-site.md) replaced this one.

**Cost.** Such a site is down for a second longer.

**Test.** The last in `tests/cluster/test_real_disks.py`.
