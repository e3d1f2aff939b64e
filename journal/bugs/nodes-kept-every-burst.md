# Nodes kept the memory of every burst

**Found by** a long run of `continental` with faults, after [two leaks were fixed](checkpoints-leak-pages.md). Memory rose by 8% in 31 wall minutes, and was still rising.

**How we looked.** We summed each process's `smaps` by kind of mapping, and walked the free lists of the nodes' allocator from outside. Of the 403 MB that the relays' regions had
handed out, 302 MB were free. The regions and the C library's heaps made most of the rise. The hosts were flat.

**Cause.** A fault brings some nodes a burst of objects, and so does saving a checkpoint. A freed block served only objects of its own size, and no page ever went back. So each node
kept the sum of its peaks for a thousand sizes, and each new fault found new nodes and new sizes.

**Fix.** Every four simulated seconds a node joins its free blocks, and gives whole pages back, with those of the C library. Any size can be cut from a joined block.

**Cost.** Two walks through a node's region each time, and page faults when the memory is needed again. We did not measure the speed, since no idle machine was free.

**Tests.** `tests/cluster/test_memory_of_checkpoints.py` gives real nodes a burst of 60 MB, of small or of large objects, and counts their private pages afterwards.
`tests/test_containers.py` checks that objects outlast the sweeps around them.

**Result.** With a fault every 200 ms, the least memory of a stretch rose by 421 MB over 60 simulated seconds before the fix, and by 244 MB after it, from a level that was 0.7 GB lower.
The two runs differed in how often they saved checkpoints. [The entry on leaks](../leaks.md#the-long-runs-in-figures) has a run of 47 wall minutes, whose medians stayed within 10%.

**What is left.** The rise is smaller, and not gone. We counted the objects in two late checkpoints by class. Those that grew most belong to the ledgers that a restarted site opens with every
other site, and 12,832 of the 14,280 possible ends were open by then. A node also copies each shared page that it first writes to, and a huge page goes back only if all of it is free.
