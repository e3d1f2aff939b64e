# A takeover silences every site

**Found by** our own measurement of a takeover, which is in [the manual](../docs/machines.md).

**How it showed.** Sites on healthy machines answered nobody for several wall seconds.

**Cause.** Every host ends its nodes and starts again with the new placement. That is also what fences the lost machine.

**Fix.** None. The bug is open, and no small change can close it.

- An heir cannot adopt nodes while it runs. Its places, inboxes, write slots and bounds are in shared memory from before the fork.
- A host that inherits nothing must start again too. Its bridge, its sites' right to serve, and its tunnel each have a fixed placement.
- The restart is the fence. Hosts that have taken up different numbers of takeovers do not hear each other, and `NO_FENCE` in `models/takeover.pml` loses a confirmed write without that.
- A site that went on answering from its old ledgers meanwhile would have no majority to give it the right to serve.

Going without the restart means changing all of these at once in running processes. That was not tried. [The design](takeover.md#where-the-nodes-go) weighs the other layouts.

**Test.** `test_a_survivors_site_answers_while_the_hosts_take_over` in `tests/cluster/test_surviving_a_takeover.py` is expected to fail. It holds the hosts
just before they start again, and asks a site whose machine was not lost.
