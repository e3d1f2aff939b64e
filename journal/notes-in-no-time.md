# A site syncs its notes while simulated time stands still

**Problem.** Two things that a client is told rested on a file that stays on the site's machine.

- A lockstep `send` was confirmed before its note was in the ledger. If program and machine were lost together, the reader got the next message with no `message_lost`.
- A pair's opening was noted only in `traces/N.shown`. After a takeover, a pair that both programs had measured was named in no verdict. A paused machine did the same in 4 of 9 runs of an outside check.

[Both](bugs/a-send-that-nobody-awaited-was-lost.md) [had been filed](bugs/an-opened-pair-was-forgotten.md) as limits, because a write takes simulated time, which a `send` must not take and a lease does not have.
But only the *model* of a disk takes simulated time. A note is no part of the simulated protocol, so its sync need cost nothing but wall time.

## Options

| Option | Verdict |
|---|---|
| A resuming client names its open pairs | Not built. The restarted sites can end the request before the client is back, and a verdict cannot follow `ended`. It would also help only programs that are rewritten, and none that dies with its machine. |
| Send the notes to the holders by a channel of their own | Not built. It would need its own fetching, choice of copies, backups and histories. |
| Put the notes into the ledger's `Summary` | Not built. A summary has all open requests, and would be written for every few pairs. |
| **A small frame in the site's own file** | Chosen. It is filed as the summary of a ledger with node 65535, so every copy, backup and salvage carries it, and no other reader meets it. |

The site has one slot for writes. So it first waits for any ledger write under way, whose simulated end stays where it was. If the note's own write fails, it stays in the slot, and the next ledger write queues behind it.
The wait is not charged to any program, and the wall deadlines of the site's open pairs move by as much.

## What it costs

One `keep` request of 2,000 pairs between `aspen` and `beech` of `demo`, at `--speed auto`, with a Python program at each end that measures every pair.
The four cores were shared with other work, at a load of 150 to 270 on 32, so the counts of writes are the firm figures. Old and new ran alternately.

| Step | Writes at each site | Pairs a wall second | The old code in the same minutes |
|---|---|---|---|
| Old code | 460 to 550 | | |
| A sync for each opening | about 2,500, by reckoning | 263, 296 | 497, 492 |
| Each sync also notes the pairs whose confirm has left | 1,100 to 1,180 | 420, 433, 282 | 625, 608, 628 |
| Those notes also ride on ledger writes | 920 to 1,040 | 588, 331, 567 | 714, 390, 544 |
| **They ride from the lease on** | 590 to 650 | 589, 582, 546 | 583, 730, 857 |

Riding gained far less than we had guessed, until the notes began at the lease: a confirm crosses in less time than lies between two writes.
The price of that last step is that a crash also voids the few outside pairs that were leased and had not opened.
With a sync for each opening, 200 single-pair requests in turn gave 35 and 43 a second, against 43 and 37. The follower of a `leased` circuit learns a pair's identity only as it opens, and so syncs for each.
Built-in clients' pairs and `measure` pairs have no notes, and `run` and `sim` write none.

## How it was checked

The check that had shown the bug in 4 of 9 runs, by pausing one of three machines under load, ran 13 times. No run had a pair without a verdict.
Two of them failed as a harness on the overloaded machine. In one a host had been told to stop, we do not know by what, and the other's reason was not kept.

## What stays

The two files in `traces/` stay, since they outlast a `wipe` of the disk. While a disk takes no writes, a pair opens with only that note.

**Tests.** `tests/gateway/test_verdicts_after_crashes.py`, `tests/client/test_unheeded_sends.py`, and the end of `tests/cluster/test_write_log.py`.

**Looked at again.** On `demo`, 120 to 180 more pairs of a large request open after a disk has filled. A site could keep those from its programs, but they would be `delivered` later all the same,
so every full disk would waste them, to spare a name where two machines are lost as well. Not opening them would leave `confirmed` pairs open at one end only, and waiting for the disk would stop the whole cluster. None of the three was built.
