# `status` showed an idle relay's memories in use

**Found by** an outside check, which saw 24 to 30% on a relay that had nothing to do.

**Cause.** The figure was a running mean over the node's turns. A node with nothing to do takes no turn, so its mean stood still. A busy moment also counted for more than a quiet one of the same length.

**Fix.** The mean is over simulated time, and forgets in 131 ms. A node updates it only when its count changes, and notes that time. The host carries it on from there to the present.

**What else was thought.** The bare count would need no mean, but it jumps with every swap, and the list of the busiest relays would be noise.

**Cost.** Two more of each node's spare counters. A turn that leaves the count as it was does less than before.

**Test.** `tests/cluster/test_memories_in_use.py`.
