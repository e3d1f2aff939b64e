# A spare was taken for the rest of the cluster

**Found by** a tester of the core, by reading. Tests then showed both cases.

**Cause.** A host that gets SIGTERM stops the whole cluster if it hears a majority, and no other host with nodes in it wants to stay. A spare made up that
majority while the other machine was merely away. And `down` went to a spare if the others were just starting again, which stopped only the spare.

**Fix.** A spare counts towards that majority only if every machine with nodes is there. `down` waits for a host with nodes.

**Cost.** If only spares or stuck hosts are left, `down` takes 15 wall seconds longer.

**Test.** The last two in `tests/cluster/test_spares_and_voters.py`.
