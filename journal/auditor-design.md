# How the auditor is built

## The problem

`continental` leaves 20 million trace records in 920 files, and the whole command may take 75 s. Runs 25 times
longer, and networks spread over 40 machines, must be audited too. At the other extreme, a fault explorer audits
very many runs of 20,000 records. All of them should use the same checks, written once.

Timings here are from a shared 32-core machine, and are rough.

## What was chosen

Three phases, each cut along the line that its checks never cross: memories by node, entanglement by chain,
requests by ledger. Rows are hashed into buckets between phases. A small run has one bucket, held in memory.

| The same code on `continental` | Wall time | Largest process |
|---|---|---|
| One process, one bucket, in memory | 44 s | 2,462 MB |
| One process, 40 + 80 buckets in files | 40 s | 128 MB |
| 32 processes | 3.4 s | 89 MB |

The first two ran side by side on a busy machine. Going through files cost no time, and took a twentieth of
the memory. A run of 19,000 records takes 37 ms.

**Hash buckets, not time slices.** A chain's identity holds its planning time, so slices of the traces would need
no shuffle. We did not build that. It rests on each chain's acts lying near its stamp, which is the protocol's
own claim, and a reused identity is just the case that breaks it. With a hash, both uses land in one bucket.

**Two passes to reduce, not one.** A pair can be settled in the ledger any time after its chain, once a partition
heals. So the chain phase writes one short row of truth for each opened end, and the ledger phase reads those.

**NumPy for halves, plain Python for ledgers.** The plan was to vectorise everything. But ledger rules are about
sequences ("told again only if it asked again"), and read far better as a loop. They took 60% of the audit's CPU
time under the profiler, until they were compiled (see audit-speed.md). They also hold a whole ledger in memory:
570 MB for one of 72,000 requests, which is `continental`'s largest in a run 25 times as long. The walk along
chains is vectorised: all ends step together, so there are as many steps as the longest path has hops.

**Each endpoint computes its own fastest routes**, in the first phase, for the check that news does not outrun
the links. The delay along the chain would have been free, but commits take faster routes, so it would raise
false alarms.

At first each endpoint searched the whole network, so the work grew with sites times nodes. Now a search stops a quarter
beyond the farthest site that the endpoint leased a pair with, and a chain that strays further has it done again in full.
The answers are the same.

| CPU time in these searches, one run each | Whole network (rustworkx) | Stopping early (`heapq`) |
|---|---|---|
| `continental` | 0.12 s | 0.24 s |
| Ten times its size | 14.5 s | 5.8 s, with one search done again |

rustworkx can stop early only through a Python callback for each edge. SciPy searches a whole network of that size four
times as fast as rustworkx, but is still quadratic, and every audit would pay for importing it. The table of answers is
still dense, at four bytes for each site and node: 44 MB at ten times the size.

## The live audit

A round runs the first two phases on new records. A chain waits until its stamp is 100 times older than a fade,
the longest link and a disk write together. Here the auditor does lean on the stamp, so a chain that loads a
memory after that is reported as unchecked. The traces are then hole-punched, so no writer's offset moves.

What the ledger phase still needs was 269 MB of `continental`'s 616 MB of traces, which made dropping them
hardly worthwhile. Transposing the rows' bytes and applying zlib at level 1 brought it to 41 MB.

## What we got wrong

- **Missing evidence was the hard part, not violations.** The first version passed its tests for cut, lost and
  holed traces. Then we damaged the folders of runs with random faults, and 23 of about 150 gave false
  violations. All came from one mistake: with an end's SYNC records gone, we took it to have held nothing, and so
  to have lost nothing in a wipe. No records must mean "unknown", never "none". After the fix, more than 200 such
  folders gave none.
- **A killed `sim` gave 553 false violations.** Its simulated disks are saved in batches, so they lagged its
  traces. We saw it only because a timeout ended a long run. Its disks now count as missing.
- **"The most that a disk ever held" was too kind.** A wiped author fills the places of its lost entries anew, and
  those looked stored from their first filling. An `Epoch` entry now resets the places that follow it.
- **Blank records were skipped.** That is right at a trace's tail. Within a trace they are lost pages, and
  skipping them would turn each later swap of a half loaded there into a swap of an empty memory.

## A choice of verdict

When both ends of a ledger lose their disks, no promise is broken: the fault is outside what two disks can
survive. But what clients were told can no longer be held against anything. We report that as unchecked, with
exit status 1, rather than as passed.

## What it found

Random faults gave four runs in which an end was never told an outcome that was on both disks. The
two directions of a ledger took different routes, and a lasting fault broke only the way back. The end that merely
acknowledged never retried, so it never doubted its route. It now doubts it whenever its peer is retrying.
