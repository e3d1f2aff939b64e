# A backup is one machine's folder at one simulated time

**Problem.** A live cluster was backed up with `flock lab tar ...` on each machine. The lock stopped the write log from being reused, so the sites fell silent once it was full,
and a `wipe` waited for it. Each file ended at another moment, so every later audit had a gap. The copies restored only onto as many machines. Honouring the lock
took code in seven modules, and a takeover had once moved a log from under it.

## What goes into it

None of the losers was built.

| Option | Why not |
|---|---|
| The ledgers alone | It is the smallest. But the audit of the restored cluster would lack every trace, so each `down` would exit with status 1 for ever, and would hide a real gap. |
| Each machine's folder as it is | It restores only onto as many machines, and has every ledger three times. |
| Hold a round of the live audit, and save its result | That drops traces which the user may have asked to keep. |
| Stop time, as for a checkpoint | Every site would be silent for as long as the copy takes. |
| **The folder that one machine would have left, had it run all nodes and been stopped at time T** | Chosen. |

Simulated time gives a consistent cut for nothing. No message arrives before it is sent, and every write and record has its time. So the state at T is one that a crash of all nodes
could have left, which the protocol and the auditor already know. T is later than any node had got when the command began, so it has all that was confirmed by then.

Little of it is new. The command treats its folder as the heir of every shard. It fetches ledgers as a new holder does, and joins traces and shares of the audit as the final audit does after a takeover.
A `wipe` after T is undone by the code that takes a run back to a checkpoint. Restoring is the reverse: the first machine has the folder of a shard that was lost at T, and every machine is its heir.

## Keeping still without stopping

Two things can take away what lies before T.

- **A round of the live audit** drops traces. Starting again would never end if a backup took longer than the time between rounds. So each host holds the audit's own lock while the command is connected. No node needs that lock.
- **A shard that starts again** may cut its files back. That is rare, so the command looks at the map before and after, and starts again if it has changed.

## The file

A zip file has a checksum for each member, but none for much of its headers, and no holes. A dropped trace begins with a hole that may stand for terabytes. So the file is the stream of blocks that
hosts send each other anyway, compressed with zstd, and ends with the SHA-256 of it all. `restore` checks that before it writes anything.

## What it costs

This is one backup of `continental` after 1.7 simulated seconds, on four busy cores that also ran its 920 nodes, compiled with `-O1`. It took 25 wall seconds, and 7 s of the command's CPU time.
The file had 30 MB, and restored to 111 MB in 2 s. The cluster delivered 2,336 requests a wall second just before it, and 2,215 just after. The restored one passed its audit.

## What went wrong

- After a restore onto three machines, `--drop-traces` dropped nothing. The first round after a takeover waits, so that a lost machine can bring its traces back. It now waits only if some machine is away.
- The command began again only after a reset or a timeout. Now and then a killed host gave an error of TLS instead, and a dead machine would have given "no route". Only the errors of its own disk end it now.
- The log's lock seemed to be held at a stop only for such copies. But a host's log showed it waiting for that lock with no copy under way: a mover that is killed takes a moment to end. So that stays.
- Each move of a node made the names of its files in `audit/` longer. Reading the code showed that about forty moves would have passed the limit of 255 bytes.

## A backup that is stopped

A backup keeps the live audit from ending a round, and after Ctrl-Z it did so for ever. A plain timeout would not do, since one host's connection is idle for as long as the others take.
So the command sends each host a sign twice a second, and a host hangs up after a minute without one. The snapshot's last step asks every host again, so one that has lost a lock fails and begins anew.
