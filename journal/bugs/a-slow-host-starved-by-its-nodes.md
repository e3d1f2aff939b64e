# A slow host starved by its own nodes

[Two moves](../balancing-all-the-time.md#the-result) off a slowed machine had still been under way when their runs ended. We timed each step of every host in `benchmarks/slow_host.py slow`, and found two ways in which
a machine's nodes keep its host from the work that would relieve it.

**The nodes ran on.** They were meant to stand still while a move's checkpoint is copied. But a move may use an ordinary checkpoint that is being copied already, and then nobody stopped them.
On a slow machine that is the usual case, since its copying lasts until the next checkpoint is due. The first shard now holds its nodes in that case too, and the others soon wait for it.
Nor do they start again after 20 s if the copying is not over.

These are wall seconds on the slowed one of four hosts of 8 cores, with twice `continental`. Each is one run.

| | Packing | Taking in two copies | From asking for the move until the nodes ran again |
|---|---|---|---|
| Before | 28.3 | 11.1 | Not yet decided after 34, when the run was ended |
| After | 15.0, of which 6.4 before the move was asked for | 3.1 | 22 |

So the move now ends, but its stop is no shorter: it was 20.9 s. About 12 s were the slow machine's packing and copying, and 10 the new start.

**All nodes saved at once.** With a hundred on one slowed core, the council gave the machine up while they saved, and the run went back to its beginning. Now four nodes save at a time for each core.
The same case, run once more, ended in a move.
