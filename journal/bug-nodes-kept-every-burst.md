# Nodes kept the memory of every burst

**Found by** a long run of `continental` with faults, after [two leaks were fixed](bug-checkpoints-leak-pages.md). Memory rose by 8% in 31 wall minutes, and was still rising.

**How we looked.** We summed each process's `smaps` by kind of mapping, and walked the free lists of the nodes' allocator from outside. Of the 403 MB that the relays' regions had
handed out, 302 MB were free. The regions and the C library's heaps made most of the rise. The hosts were flat.

**Cause.** A fault brings some nodes a burst of objects, and so does saving a checkpoint. A freed block served only objects of its own size, and no page ever went back. So each node
kept the sum of its peaks for a thousand sizes, and each new fault found new nodes and new sizes.

**Fix.** Every four simulated seconds a node joins its free blocks, and gives whole pages back, with those of the C library. Any size can be cut from a joined block.

**Cost.** Two walks through a node's region each time, and page faults when the memory is needed again. We did not measure the speed, since no idle machine was free.

**Tests.** `tests/cluster/test_memory_of_checkpoints.py` gives real nodes a burst of 60 MB, of small or of large objects, and counts their private pages afterwards.
`tests/test_containers.py` checks that objects outlast the sweeps around them.

**What is left.** A huge page goes back only if all of it is free. A node also still copies each shared page that it first writes to, which cannot pass the size of the fork server.
