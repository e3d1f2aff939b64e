# The audit as a stream

*Outside clients' ledgers are no longer shelved whole: see [outside-ledgers-in-rounds](outside-ledgers-in-rounds.md).*

## The problem

Live rounds checked chains only. Every ledger check waited for the end, with one Python object for each request, entry and
act. After 120 s of `continental` that last audit took 131 CPU seconds, so an hour's would have taken an hour. The rows that waited
for it were never freed. Even in a default run, a sampled profile gave ledgers and disks 15.7 of 24.3 CPU seconds.

## Checks on columns

[Earlier](audit-speed.md) we had left the ledger checks as loops, because "they are rules about sequences", and because a quick screen beside
the loops would hold each rule twice. The first reason was wrong. Almost every rule is about one request, and its sequence comes down
to a first, a last, a least or a running count by group (`groups.py`). Only the order of deliveries runs across requests, and
that is a difference of neighbours. So the loops are gone, and each rule is still written once. The rules for undelivered pairs remain a loop, over
those few pairs.

Decoding entries into objects, and encoding them again between phases, was a sixth of the audit. `_entries.c` writes MessagePack straight into
rows. A table that is made from the entries' own definitions drives it, so a new field needs no change there. Two copies of an entry are compared
by a digest of their decoded fields, not their bytes: a restored entry of an old format has its defaults spelled out.

To know that no check changed, we took 400 of the explorer's runs, and 1,200 copies with a forged, lost or repeated record or entry. 536
had violations. The old and the new auditor gave the same count under every heading, the same unchecked lines, and the same tables. The
exceptions were four forged refusals whose direction differs, and the last digit of some waits, which used to pass through 32-bit floats.

## What a round may let go

| Option | Why not, or why |
|---|---|
| Keep all rows, packed, and check them faster at the end | Still grows with the run, on disk and in the last audit. |
| Cut each ledger at one time | One long request holds up all that follows it. |
| Let requests go, and look them up in the tables if they are named again | Every rule would need a second form, for rows of results. |
| Let a request go once nothing can rightly name it again | Chosen. The checks do not know of rounds, and a later mention is a violation by the ordinary rules. |

`open_requests.py` has the conditions. A request that may be named again stays: one that an end has yet to hear of, one with an opened
pair and no verdict, and the last that a site answered, since it may have died while doing so. An outside client may send any old key
again, so nothing in its ledger is ever let go. Those rows are shelved for the last round, as all were before. The same path opens the older
checkpoints. A day of outside clients therefore still makes a long last audit.

Of the entries that are let go, each stream keeps a count and a digest. A wiped disk is read again from its start, and must arrive at that digest.

Three rules apply only if the whole run was undisturbed, punctual or fully drained, which a round cannot know. Skipping them would have
weakened the audit of exactly the long runs. Their findings are kept apart as `Provisional`, and count or not at the end.

In one way rounds are stricter than a whole audit. A later restart, gap or double loss excuses some earlier omissions there, and here
it comes too late.

## What went wrong on the way

We ran 330 schedules with faults every few hundred milliseconds, in rounds with a twelfth to a quarter of the real horizon, against a whole audit.
The 285 that did not lose both disks of a ledger gave the same summary and the same bytes in both tables. Those that did, and the tests with
lost machines, found four false violations:

- After both disks are set back, the protocol may serve a request again that a round has let go. It is now left out, as unchecked.
- Starting such a stream from nothing failed where one disk still held a start whose rows were gone. It now goes back to that start.
- A lost machine takes its sites' SYNC records with it, so old entries seem to be agreed late. The other end's measured halves were
  dropped as stale before those entries came. They now wait for every request that is on a disk.
- A lost machine counts its nodes' incarnations from 1 again, which made the next position look like a jump.

## When to drop

Rounds start by themselves at 2 GB of traces, or a fifth of the room. They are not held in shorter runs. The horizon is 7 s for
`continental`, so a round in a 12 s run could check a third of it at most, on cores that the nodes need.

At first, rounds then followed every ten wall seconds. But each carries all the waiting rows, 430 MB for `continental`. On four cores, ten
seconds are 1.5 simulated ones, and most of a round was that carrying. So the next round waits for another 2 GB.

Total size alone missed small networks: a busy line has one ledger, and 243,000 requests of it took 890 MB to check at once. At 2 GB of
traces that would be over 4 GB. So one trace of 200 MB also starts a round.

No round passes the newest checkpoint. Going back to one then cuts nothing that was audited, and the audit's state needs no way back. The price is
that traces are kept for one interval more.

After a drained run, one more round with no horizon frees the rest. It leaves the last second of traces, so that `explain` has pairs to draw.

## The last audit of a long run

After 75 s of `continental` the last audit took 11.5 to 12.3 s on 32 cores. We first blamed its size alone. But 40 simulated seconds are 35 CPU seconds that
spread over all cores, and 4 that do not. On `sim`'s traces the rest could not be found. It showed on those of a real `run`, whose files grow
side by side by 64 kB: punching their holes took 1.5 wall seconds for 220 MB, one file after another, nearly all of it waiting for a disk that is mounted with `discard`.

| Holes in 400 such files, 236 MB | Wall s |
|---|---|
| One thread | 0.91 |
| 16 threads | 0.26 |
| 64 threads | 0.26 |

`mmap.madvise` keeps the interpreter's lock, so threads need `fallocate` through `ctypes`. It had also held up a keeper's other threads. A round's scratch files, which
took 0.8 s to remove, now go side by side too.

Once rounds have begun, the next one waits for a quarter of the 2 GB, so that one follows each checkpoint. The last audit then has about one interval between
checkpoints to read, where it had up to 45 simulated seconds more.

## Relay kills

Stranded halves were found by going through all halves for each death: 94 CPU seconds for 12,000 kills. Each relay's half now searches
the sorted deaths for those in its own chain's time, and the faults that held a node are searched for in the same way. Ten minutes of `line8`
with 12,000 kills and 243,000 requests now take 13 CPU seconds in all, and that search is not among the sixteen costliest functions.

## CPU time

The audit of default `continental` in one process, on a loaded machine. Only the last line was timed side by side, on two cores at once.

| Step | CPU s |
|---|---|
| Before | 24.3 |
| Checks on columns, and entries parsed in C, from one row of SQLite for each write | 15.8 |
| Entries read from the disks' packs, as joined runs | 14.4 |
| The time of the last write read from a pack's header, not by opening the pack | 10.7, against 25.9 for 08233b4 |

With 32 workers, a file for each table, bucket and worker made about 9,000. One file for each worker, with a shared index, cut the workers'
system time from 13.8 and 14.0 s to 9.1 and 8.5 s (on four cores, so all figures are high). The workers are also forked once, and not for each phase.
What is left is mostly the first two phases, in which no line takes over 4%.
