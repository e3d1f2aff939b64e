# A takeover silences every site

**Found by** our own measurement of a takeover, which is in [the manual](../../docs/machines.md).

**How it showed.** Sites on healthy machines answered nobody for several wall seconds.

**Cause.** Every host ends its nodes and starts again with the new placement. That is also what fences the lost machine.

**Fix.** None. The bug is open, and no small change can close it.

- An heir cannot adopt nodes while it runs. Its places, inboxes, write slots and bounds are in shared memory from before the fork.
- A host that inherits nothing must start again too. Its bridge, its sites' right to serve, and its tunnel each have a fixed placement.
- The restart is the fence. Hosts that have taken up different numbers of takeovers do not hear each other, and `NO_FENCE` in `models/takeover.pml` loses a confirmed write without that.
- A site that went on answering from its old ledgers meanwhile would have no majority to give it the right to serve.

Going without the restart means changing all of these at once in running processes. That was not tried. [The design](../takeover.md#where-the-nodes-go) weighs the other layouts.

**Where the time goes.** We timed a survivor's steps, with three compiled hosts on four cores of a very busy machine, and killed one host. Only the proportions mean much.

| Step, in wall seconds | `demo`, three tries | `continental`, one try |
|---|---|---|
| From the kill to the decision, with `--take-over-after 4` | 4.2 to 4.5 | 4.7 |
| Ending the nodes | 0.1 | 1.5 |
| Starting Python, and its imports | 1.4 to 1.6 | 1.1 |
| Opening the folder, and hearing the other host | 0.2 | 0.3 |
| Recovering the folder, fetching ledgers and reserving time | 0.2 to 0.3 | 4.6 |
| Starting the nodes, until both hosts run | 0.6 to 0.7 | 14.4 |
| From then to a client's first answer | 0.5 to 0.6 | 20.6 |

`demo`'s site was silent for 1.3 to 1.8 s after the kill, and for 2.9 to 3.7 s around the restart. `continental` overloaded those cores, and its site was silent for 44 s on end.
No step of the restart waits out a timeout, so there was nothing small to remove.

**Test.** `test_a_survivors_site_answers_while_the_hosts_take_over` in `tests/cluster/test_surviving_a_takeover.py` is expected to fail. It holds the hosts
just before they start again, and asks a site whose machine was not lost.
