# Earlier shards' folders filled the disk

**Found by.** Our own reading, when handovers were built.

**How it showed.** Each handover left the shard's traces, its share of the live audit, its reserve and its sites' whole indexes behind for good.

**Cause.** Only a round of the live audit makes those traces needless, and the host that kept them never heard of rounds. An heir also began to count its traces from nothing, so nodes that moved often never got a round.

**Fix.** The indexes and the reserve go as soon as the shard is retired. Each host asks for the audit's checkpoint, and empties the traces of the shards whose heirs it has passed.
The shard that leads the rounds counts its nodes' earlier traces towards the next. The results, the fault log and a few small files stay, since the report needs them.

**Cost.** Once any shard has moved, each host makes one call every 5 wall seconds.

**Tests.** `test_a_shard_that_was_handed_over_gives_its_room_back` and `test_the_traces_that_moved_nodes_have_left_behind_count_towards_a_round`.
