# The audit took lost files for broken promises, and a loss of both disks was not said

**Found by** an outside check of the audit. A tester showed it for a trace that was deleted before `up`.

**How it showed.** After ledger files were deleted or restored, or a copy of a live folder was brought up, every audit said that a promise was broken.
`up` itself said nothing.

**Cause.** The audit knew of a lost disk only from injected faults. A host took the traces for whole if the machine had not restarted, which is also true of a copy.

**Fix.** A host records each real loss as a `rollback`, and `up` warns of it. `check` takes a disk that lacks its site's last write for missing evidence.
The clock's mark names the inode of the folder's scenario, and a backup program cannot restore a file's time of change, so a copy is known for one.
Its traces get a gap unless the folder had been shut down. So does a missing trace.

**What cannot be fixed.** Entries that are lost on both disks before either is restored exist nowhere. More copies would only raise the number of
disks that must be lost. So that loss is now said by `up`, `host.log` and the audit, and all that is confirmed afterwards is kept.

**Cost.** A copy of a crashed folder cannot be told from a copy of a live one, so its audit lists a gap. If swapchain itself ever lost a write,
the audit would now report a lost disk and not a violation. It [does not pass](lost-write-could-pass.md).

**Tests.** The last three of `tests/cluster/test_real_disks.py`.

**What failed first.** A gap in the traces was not enough for a copy of a live folder. One site's trace can tell of a request that the other's
copied disk lacks, with nothing to show that. So every disk of such a copy counts as rolled back.
