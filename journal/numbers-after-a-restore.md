# After a restore, clients' numbers go on from the wall time

**Problem.** A restored cluster gave the positions and identities of the lost history to other pairs, though the second promise has no such exception.
[We had filed that](histories.md#what-stays) as a limit, since nothing in a backup knows what came after it. etcd lets its operator add a number to the revision.
A fixed jump fails when one backup is restored twice, so the jump must come from something that no restore sets back. Only the wall clock is left.

## Options

None of the losers was built.

| Option | Why not |
|---|---|
| Move the simulated clock on by the most that can have passed | Nothing bounds that, since the lost history may have had any `--speed`. At the 20 of `auto`, a backup of 81 days ago would use up the whole clock, and one of 3 seconds ago would expire every request with the default deadline. |
| Use other aliases in each history | An identity has room for 71 of them on `continental`, and bursts use them already. |
| Note the jump beside the backup's file | The file may be copied, or be read-only. |
| Add the wall time to the count of pairs | A restore of a later backup and then of an earlier one would go back by the difference of their counts. |
| **The gateway renumbers what was made after the restore** | Chosen. |

`restore` adds its simulated and its wall time to the lineage, which every map, ledger file and later backup carries. An identity's stamp says on which side of each restore it was made, because every incarnation begins beyond its predecessor's stamps.
So a pair's name is a function of its identity, both sites agree on it without a word, and all that the backup had keeps its name. Identities were always strings, so they can grow. They are still decimal numbers that rise with time.

Positions must stay below 2^53 for JavaScript. Wall microseconds do until the year 2255, and no ledger delivers a million pairs a wall second.
The number of skipped positions is the one piece of state. It is in the mark of the gateway's index, and comes out the same when the index is built again from the ledger.

The protocol, the ledgers and the audit are as they were, so the audit of a restored cluster is whole, and no run pays anything.

## Before the first start

An outside check found three ways in which a restored folder that had not yet been started lost its jump. On one machine, only that start used to mark where the histories part.

- The lost part's whole `disks/` brought a longer lineage without the restore, which won. Five of five new pairs got old positions. `up` now refuses such a `disks/`.
  Our first rule refused only a lineage that was at least as long as the map's. That missed a cluster that had not restarted since the backup, whose `disks/lineage` is shorter.
- The lost part's ledger files were believed. They are now cut back to the restore's simulated time.
- Without `mark.json` and the traces, the clock went on from the last ledger write. That was before the restore's time, so new identities counted as old ones. The clock now never starts before it.

## What stays

[A later design](proving-a-start.md) has lifted the last three of these.

- The audit's tables have the protocol's own numbers, whose columns have 64 bits.
- A folder that is copied back by hand makes no jump. Its hosts would have to agree on one time that lies after every old stamp and before every new one, also when a machine is away, and a wrong one would rename pairs that clients know. A `chmod -R` would count as a restore, too.
- Two restores that are made a second apart have positions that are a million apart. So the earlier one's ledgers can count up into the positions that the other gives out.
- Cursors do not jump. A cursor counts events, and its `history` already tells the two parts apart.

**Tests.** `tests/cluster/test_numbers_after_a_restore.py`.
