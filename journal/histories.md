# Telling histories apart without noticing a restore

**Problem.** A restore forks a run. The backups, files and cursors of the part that was given up still exist, and they look newer than the
restored cluster's own. Four known issues came of that:

- One machine's folder from that part overwrote newer ledgers after a restore from snapshots, after seven restores, or if a machine had been absent.
- A ledger file of another copy was believed, unless a peer's file happened to contradict it.
- Two clusters of a release without run identities were one run if they had one key.
- With `reservations` deleted everywhere, a machine's own earlier backup was refused as foreign.

The old code marked a fork when it *noticed* a copy, by an inode or a time stamp, and kept six marks of 16 bits.

## Options

None of the losers was built. Each fails in a story that is now a test.

| Option | Why not |
|---|---|
| Draw a new history when a copy is noticed, and name its parent | A block-level snapshot of every machine looks exactly like a power cut. |
| Draw a name at each start from a stop | A snapshot of a live cluster and the part after it share that name. The fork's place is needed too. |
| A random name in each epoch | Faults and lists of holders are decided within an epoch, so two logs can part with no new name. |
| Use the council's own terms as the lineage | It would begin anew whenever the council's files are lost, which is the fourth issue again. |
| **Every decision bears its leader's random life** | Chosen. |

A host draws a life at each start anyway, and no restore brings a process back. So the first decision after any restore has a new name, with nothing to detect.
Runs of one name are stored as one pair of numbers, so a *lineage* grows by about 13 bytes for each start or change of leader, and nothing is ever forgotten.
Two things have *parted* if neither's lineage includes the other's.

## Where it is checked

**Between hosts.** Greetings have the whole lineage, which decides who is turned away. That alone leaves a race, since a host may join the council before it has
greeted everybody. So each of the council's messages names the last decision too. Only the side that is ahead can see the difference, but one deaf side is enough.
A second story showed a gap even then. A backup may hold an entry that is not yet committed, with a high term. Its lineage is innocent, and Raft elects it.
A voter now also checks that the candidate's pending entries have what it has applied itself. In the simulator each story fails without its own rule, and passes without the other's.

**In ledger files.** A table in each file would have had to be written by owners, holders, fills and salvages alike, and each could have stamped a stray file as its own.
The stamp is instead a frame in a site's first write after a start. It travels with the write, and says exactly where a file leaves the history, so the file
is cut back to the fork and not emptied. Emptying would lose everything if both sites' files came from the wrong backup.

A file from later in the *same* start as a snapshot has a true stamp. So the map has the time of the last write before each start of a shard. That counts the writes that
`traces/` says were acted on, or one start with the files moved away would disown them for good.
These times were first kept beside the ledgers. A test then restored three machines from snapshots, and put back one folder from a few seconds later. No decision lay
between the two, so it passed for an old folder. With the times in the map, any host can see that it has acted on a write which the cluster has gone on without.
A machine with no site still passed, and kept its copies of the writes that were given up. So the copies that it holds count too, but for the last write of each, which may never have been confirmed.
Each start also notes the time that it went on from, which no serving node's trace can have passed. A folder from within the time that the snapshot had reserved, with no later write, is let in: none of its times is used again.

A first plan believed a file that is *ahead* of its folder, since a lost or old map looks the same. But that is the second issue. So the folder's own record decides,
and the files are asked only if that is gone too.

With every map deleted, the lineage is known only as far as the last start of a shard. A machine's own backup had a few decisions more, and was refused as foreign, just as under the
old code. So a council that is founded on ledgers credits the last leader with 10,000 decisions that it does not know.

**In cursors.** A lineage fits them badly. An event from before the fork may have been heard after it, and a wipe of both disks forks a ledger with no start at all.
The earlier check, by the event's pair or request, had a hole: a request that is open in the backup ends at the same cursor in both histories.
Each verdict now has a running digest of all before it, as a commit has in Git. A cursor fits exactly if the client has heard what the site has.

## What stays

Positions and identities are still given out again, since nothing in a backup knows how far the lost history went. A snapshot of a virtual machine's *memory* brings a
life back, so only cursors tell those two histories apart until the next leader.
