# Every checkpoint left memory behind in every node

**Found by** a long run of `continental` with a fault every second. Its memory rose by 14% in 35 wall minutes.

**How we looked.** The checkpoints themselves are a census of all that the nodes can reach, and they grew by only 2% in 20 simulated seconds. Reading
the nodes' allocator from outside showed that three quarters of a relay's region was free blocks. `smaps`, taken before and after, put most of
the growth in the minutes that had a checkpoint.

**Cause.** No object leaked. A node saved itself in its own process, which gives no memory back.

- Each checkpoint has a folder with a new name, and `pathlib` interns names. We take that to be why each checkpoint cost each node about two more
  private pages: the table of interned strings is shared since the fork, and a write copies a page of it. We measured the pages, and did not trace the writes.
- A save takes several times the memory of the messages that a node holds. A checkpoint just after a fault raised the peak of every relay nearby by up to
  0.8 MB, and each later one found other relays busy.
- The first save also copied 1.3 MB of shared pages, only by counting references. So did the first after each restart.

**Fix.** A forked copy of the node saves, while the node waits. All that it has taken goes back when it ends.

**Cost.** Every checkpoint now pays for the fork and for those copied pages. The interval between checkpoints grows with their cost.

**Test.** `tests/cluster/test_memory_of_checkpoints.py` counts the nodes' private pages over 16 checkpoints. They rose by 160 KB a node before the fix.

**Wrong guesses.** We first suspected cycles, since nodes run without the garbage collector, and then the planner's tables. [The earlier search](leaks.md) counted objects,
mostly under `sim`, where a forked copy has always done the saving.

**What still grows.** A restarted site opens a ledger with every other site, so those approach one for each two sites. A relay also keeps the memory of the largest
burst that it has met.
