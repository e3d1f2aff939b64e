# A broken wire froze the cluster, or blocked a takeover

An outside check of several machines found two cases. With five machines, one that only a single other could hear stopped
simulated time everywhere. And while hosts 0 and 1 could not hear each other, a dead third machine was never taken over.

The rule for a takeover assumed that every host sees the same machines. All voters had to miss the lost one, only the first
could propose, and it proposed to take over all that it missed. A host with no majority stopped at its reservation, but its
bridge kept its one neighbour waiting.

Now each heartbeat says whether its sender has a majority, and a machine that has none counts as silent. A machine is lost if a
majority misses it. Any voter may propose, each a second after the one before it. A machine that cannot reach the proposer or the
mirror keeps its nodes and inherits none. The bridge of a host that is at its limit with no majority falls silent, so the others
also go on where there are no takeovers.

The cost is up to a second more for each voter that cannot propose. In an even split, the machines of one side now log a cut
between them once they reach their limits.

`tests/cluster/test_partial_cuts.py` shows all three cases. The models already let any message be lost, and check only safety,
so they could not show a takeover that never comes. They still cannot.

## The first to be missed was blamed for good

Without takeovers, a machine that could call neither of two others once left the cluster without both. Its shard missed one of them a moment before the other. Each time the leader saw a single broken wire, and sent away the end that was missed.
The hosts' own calls then showed that leaving out the one deaf machine would do. But without takeovers the leader ignored those calls, so as not to stop nodes for a wire that no shard uses. It now acts on them when they leave out fewer machines than are out already.
