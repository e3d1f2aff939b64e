# `down` and `up` dropped a fault that was waiting for its moment

**Found by** a tester of the operator's tools.

**How it showed.** On three machines, a fault with `--when` was gone after `down` and `up`, and never fired. On one machine it was kept. A takeover dropped it on the surviving machines too.

**Cause.** A host's folder may be an old copy whose log lacks the firing, and no fault may fire twice. So every later start on several machines dropped all such faults.

**Fix.** A host notes in `faults/armed.json` which faults wait on its nodes. They go on waiting if the folder is not old, and either was closed in order or has been neither copied nor through a power cut. Otherwise the note is
deleted, so that a later start cannot bring a dropped fault back.

**Cost.** One small synced write for each start or injection that involves such a fault.

**Test.** `tests/cluster/test_waiting_faults.py`.

**What is left.** The fault is still dropped for nodes that are taken over, whose log is lost, and after a power cut, since the folder then cannot be told from a snapshot.

**A second attempt, not kept.** An heir can trust a waiting fault only if no firing can be hidden from it. So a trial put the firings among the live faults that
the hosts exchange. When a node died at its moment, its host held time until a majority had stored that, and only then logged the fault and touched the disk. A host that joined armed
whatever no other knew as fired, which replaced `armed.json`. In one run, eight tests of waiting faults passed: the expected failure too, and new ones for a fault that had
fired before the takeover, and for copied folders.

It was dropped untried under partitions and full disks. There it stops time at a firing, where today the fault goes ahead, and a mistake in it would wipe a disk
twice. A dropped fault only has to be injected again.
