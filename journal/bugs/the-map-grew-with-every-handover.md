# The map grew with every handover

**Found by.** An outside run of the leader's rules, in which 40 rolling restarts took the map from 3.5 to 35.5 kB. Each decision writes and sends the whole map.

**Cause.** Each shard listed all the shards that had had its nodes, for good.

**Why the list cannot simply be cut.** It has four readers. The audit fetches those shards' traces until a round has passed them. Their machines delete their old ledgers by it.
Their results and fault logs are needed for ever, by backups and by the last audit, and must be handed on at a drain. And the audit names a shard whose traces it never got, which keeps the verdict from being clean.

**Fix.** A machine reports a shard as forgettable once a round has passed it, its traces were whole and were read, and its ledgers are gone. It first notes the shard in `kept/NUMBER.json`.
The leader drops a shard that both its machine and its keeper report. One shard of each keeper stays, so that the audit, a backup and a drain still turn to that machine, and ask it for its list.
A shard that has more than 16 earlier ones makes a round due, since an idle cluster would otherwise never have one.
At first that was a single nudge, which the test showed to be lost if the round came too soon after the heir's start. Now a round is due until one has passed it.

**Measured.** In the test's rig of five machines, 40 restarts leave 140 earlier shards and a map of 10.5 kB if no host reports any, and 14 and 3.1 kB if all do. It began at 1.4 kB.

**What was rejected.** Merging the old shards' files into one folder: parts of results from a round that was cut short have the same names in different folders, and the ends of faults depend on each shard's last time.
A denser encoding would only have made the line less steep.

**What is left.** With `--keep-traces` there are no rounds, and the last audit needs every shard. A shard that was lost with its traces stays too.
Each start still adds three numbers to `Shard.starts`, by which an old ledger's file is recognised, and each shard three counts to what the cluster has learnt.

**Tests.** `tests/cluster/test_forgetting.py`, and `test_the_map_forgets_the_shards_that_their_machines_are_done_with`.
