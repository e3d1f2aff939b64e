# A run could hang at a checkpoint while a node was paused

**Found by.** Earlier work on this code, of which only the symptom was kept. We found the cause again by reading.

**How it showed.** `run demo` with five paused nodes and `--checkpoint-s 0.02`, on four shared cores, stood still in one run of eight. It was killed after 50 wall seconds, where the others took 17 to 31.

**Cause.** A paused node is continued so that it can save itself, and is stopped again as soon as it has answered. That is just when it hands its core to the next node.
If it had taken that node from the queue and not yet woken it, the node stayed marked as queued, and so was never queued again.
`Bounds.leave` wakes such nodes after a kill or a pause. But it was not called for this second stop, and it knows nothing of nodes that are queued only to save themselves or to share their pages.

**Fix.** `rescue`, which the shard calls 100 times a wall second, wakes every node that is marked as queued while no core is in use and all queues are empty. That covers any kill or stop, at any instruction.
The shard also calls `leave` once it sees that an absent node has really stopped.

**Cost.** One look at each node's cache line for each `rescue` on an idle machine, and none on a busy one.

**Test.** `tests/cluster/test_dispatch.py`. On the old build, it hung in four tries of four. Its first form hung in one of seven, since the window had no system call in it.
