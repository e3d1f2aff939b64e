# Memory rose in a long run, though no object leaked

**Found by** a long run of `continental` with a fault every second. Its memory rose by 14% in 35 wall minutes.

**How we looked.** A checkpoint is a census of all that the nodes can reach, and those grew by only 2% in 20 simulated seconds. So we read each process's `smaps`, and
walked the nodes' allocator from outside. The hosts and the audit were flat. The nodes grew at each checkpoint, and at a few of the faults.

**Causes.** Nodes are forked, and a page that one writes to is its own for good. Nor does a node give freed memory back.

- Each checkpoint cost each node 8 KB, or 7 MB in all. Saving looks attributes up by newly made strings, and each takes a slot of Python's cache of type attributes.
  The slot's old name is released, which writes to the shared page that holds it, and the new name is kept. `pathlib` also interned the name of each new checkpoint.
- After a warning of loss, every relay within four hops kept the last 256 messages of each link, which is up to 300 KB a relay. One such warning cost 20 to 27 MB, and the next
  reached other relays. Only the messages of the last base timeout can ever be sent again.

**Fix.** The fork server starts with that cache empty, and a node empties it after each save. It writes its file under a constant name, and moves it into place. A sender lets go of a message that is too old to send again,
which leaves a lossy run's traces the same to the byte.

**Cost.** A node looks its attributes up afresh after a checkpoint.

**Tests.** `tests/cluster/test_memory_of_checkpoints.py` counts the nodes' private pages over 30 checkpoints. The median node gained 238 KB before the fix, and 36 KB after it.
`tests/faults/test_link_repair.py` counts the messages that a sender keeps.

**What failed.** We first let a forked copy of each node do the saving. That stopped the growth by checkpoints, and took `continental` from 5.6 to 4.3 GB. But a checkpoint then took 10 s on four cores, in place of 2.
They came more rarely, traces piled up to 8 GB, and on fewer cores the last one would not have been ready in time after a SIGTERM. We took it out again.

**Wrong guesses.** We suspected cycles, then the planner's tables, and then the interned names alone. [The earlier search](../leaks.md) counted objects, and so could not see copied pages.

**What still grows.** A site is about 2 MB larger after its first restart, mostly since it opens a ledger with every other site. A relay keeps the memory of the largest
burst that it has met, and the pages that it touched in its first fault. Each of these has a limit for each node, which faults approach.

With ten faults a simulated second, and a checkpoint every 30 wall seconds, each hundred faults from the third on added 150, 106, 48, 62, 39, 59, 23, 40, 21, -4 and 30 MB. That is 9.7% in all.
The nodes' live objects stayed level, and most of the rise was free memory that their allocators keep. We did not try to give that back.

**Later.** Nodes now do give free memory back, every four simulated seconds, and the rise was 8% in 47 minutes. The part that comes from a restarted site's ledgers is the expected failure in
`tests/test_flat_memory.py`. A site cannot do without them, since after a restart only each peer can tell it whether its disk has lost something.
