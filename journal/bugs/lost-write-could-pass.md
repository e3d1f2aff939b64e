# A write that swapchain itself had lost could have passed the audit

**Found by** a developer, from the cost that an earlier fix had recorded.

**How it showed.** It was not seen in a run. A disk that lacks a confirmed write is logged as a real rollback and restored from its peer,
and the audit then passed.

**Cause.** A real rollback was excused like an injected one. Nothing can tell an older file from a write that never arrived.

**Fix.** Each site with a real rollback has a line in `unchecked`.

**Cost.** After a disk has really been lost, `down` exits with status 1 for the rest of that folder's life.

**Tests.** `test_a_site_restores_a_file_that_is_really_lost` in `tests/cluster/test_real_disks.py`.
