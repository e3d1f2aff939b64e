# Restoring a ledger in bulk

[Long ledgers](long-ledgers.md) replaces what this says of the file's format, its index, replay and the keys that a site remembers.

## The problem

A wiped end took its ledger back by the path that carries new entries: 12 to a letter, 512 on their way, and after any
loss a wait of `patience` and then 12 at a time until one was answered. Until it is done the ledger has one copy. On a
line of four 2 ms hops, after 20 s of 40 clients, a new request took 0.9 s, and 1.9 s at 1% loss, although the lossy
ledger was less than half as long. `amnesia` loses a disk every 800 ms, and on a busy machine it lost entries.

Memory was the second half. `World.read` gave the whole disk as lists, the surviving end called it again to serve a
peer, and replay went through all requests before any verdict. A million entries took 660 MB for the two ends, for a
plain restart as much as for a wipe.

## Who drives

| Option | Outcome |
|---|---|
| Larger letters and a larger window, sender-driven as before | Not built. A cumulative acknowledgement cannot name a hole, so with 4% of letters lost nearly every window is sent again. The sender also cannot know how many other peers are filling the same socket and memory. |
| Ship the SQLite file, or its rows | Not built. A row mixes all of a site's ledgers, and a rolled-back end needs only a suffix. |
| The restoring end fetches ranges, and the other only answers (f1a995b) | Chosen. The end that knows what is missing asks for just that, and shares its room among all its peers. The other end keeps no timer and no window. |

A fetch carries its sender's time and the chunk echoes it, so the timeout follows a detour that is slower than the
map's route. Looking for gaps would find a loss no sooner than that timer, because a burst's chunks arrive together.

The window grows by one for a chunk that arrives and shrinks by two for one that is lost, so it settles where a third
is lost. Halving on any loss, as TCP does, would read the channel's chance loss as congestion. A loss counts only if
something asked for at the same time or later has arrived: otherwise one lost letter of 64 fetches would close the window.

## The wrong guess: restoring was not the whole wait

With fetching, the end was `READY` after about 70 ms, and yet some requests took over 400 ms. They met ordinary lost
letters afterwards, each of which cost 87 ms or more. Times are from the wipe to the delivery of a request made at the
restart, at 1% loss, over 120 runs with 2 s of traffic before the wipe.

| Step | Median | 90% | Worst | Over 400 ms |
|---|---|---|---|---|
| Fetching | 206 | 311 | 532 | 6 |
| Quick retries go on for eight beats after `READY` (21aadd8) | 167 | 233 | 447 | 4 |
| With 7448795, which sends a lost commit again | 167 | 201 | 254 | 0 |

Quick retries at all times were not tried. They need every letter acknowledged at once, which adds messages to runs
with no fault. With 20 s of traffic the final code gives a median of 179 ms and a worst of 289 ms in 100 runs.

## Slack in `amnesia`

The table gives the time from a restart, or from the end of the partition, until the last of that site's ledgers is
whole on its disk: the worst of the three plain disk losses, and the one inside the partition. The next loss of a disk
comes at least 700 ms later. These are 30 seeds in `sim`, and 15 for 2da377c.

| Loss on each hop | 2da377c | Fetching | Retries at least once a `patience` (6ac28b4) |
|---|---|---|---|
| 0.5%, as shipped | 383, 477 | 97, 336 | 97, 220 |
| 2% | 2 runs failed the audit; 763 | 268, 476 | 268, 293 |
| 5% | | 325, 764 | 325, 373 |

After the partition, most of the wait was for the next retry, which had backed off to four beats.

Slack alone did not save `run amnesia --speed 0.5`, six at once on three cores of a busy machine: 8 of 30 runs still
lost entries. In one such run, the traces of a site and both its relays are empty for 400 ms of simulated time, and
most others fall silent for as long. No protocol restores a ledger through nodes that stand still while the clock runs on.
Once `run` kept time by shared bounds (f923900), the same 30 runs lost nothing. The 20 s wipe under `run`, over real
sockets, then gave its new request after 173 ms.

## Memory

The file's format stays: one row for each group commit, with no index, because an index would cost every write. The
reader makes its own at the first read, with one record for about 1,024 entries of a stream, which names the rows that
hold them. One record for each frame would be exact, but grows with the ledger. Four decoded extents are cached,
since a row of restored entries can hold 30,000 and is asked for 256 at a time.

Replay merges the two streams. The follower's is read only as far as the sequencer's next verdict needs, so what is
held is what was open at that point of history. A `Void` is the awkward entry: it may have no report, and in ledgers
from 2da377c it may follow its request's end. Waiting for its request would then read the whole of the other stream,
so a `Void` waits only for a request that is newer than all that were read. A verdict whose request was lost with both
disks does read to the end; that costs memory only.

| A million entries, both ends in one process | 2da377c | Now |
|---|---|---|
| Wipe, simulated time | 23.5 s until the disk is whole | 0.62 s until a new request is delivered; 0.87 s at 1% loss |
| Wipe, growth of the process | 660 MB | 27 MB |
| Plain restart, growth of the process | 658 MB | 2.5 MB |

That ledger has 40 keys. One with a new key for each request also holds up to 200,000 ended requests, as a running
site does. A mirror's batches were 500 writes, which could now have been 800 MB, so they are limited in bytes.

Replay still takes real time in proportion to the ledger. A snapshot would end that, but it is a new format.

## Guards

The old test of the fence delayed a letter by 300 ms. By then its place had been filled, and a stream ignores an
entry that it already has, so the test passed with no fence. A letter does harm only between the new life's question
and its `Epoch`. Such moments are easier to script than to time, so `tests/ledger` drives two ledgers by hand, and each
guard is removed in turn to see its test fail. Four of the first 38 tests passed without their guard, and were
rewritten. One guard could not be made to matter and was deleted: an `ASKING` end ignored acknowledgements, but any
letter that passes the fence also takes it out of `ASKING`.

## The model

`ledger.pml` now fetches as the code does. A chunk is any part of what is being fetched, so windows need no state.
The new rule is an assertion made from every state and then undone: one more round trip must complete a restore.
`ONE_BY_ONE` and `ASK_ONCE` break it, and `APPEND_WHILE_RESTORING` loses a told entry.

The model had lacked `outlives`, the exception to "the copy wins", because no promise spoke of the time after both
disks are lost. `new_ledger_stays` does: what is told after such a loss survives any single loss, even to a backup
from before. Without the rule (`THE_COPY_ALWAYS_WINS`) it fails. The search starts with a wipe of both disks as one
step, which keeps it small. These complete searches replace those in [model checking](model-checking.md).

| `RESTARTS` | `APPENDS` | `HELD` | `BACKUPS` | Checked | States | In the tests |
|---|---|---|---|---|---|---|
| 2 | 2 | 1 | 1 | all | 3,281,176 | yes |
| 4 | 1 | 0 | 2 | all | 2,290,634 | yes |
| 3 | 1 | 1 | 1 | all | 5,140,975 | |
| 2 | 1 | 2 | 1 | all | 1,506,548 | |
| 3 | 2 | 0 | 2 | all | 2,638,164 | |
| 3 | 1 | 0 | 2 | progress, with both disks lost | 294,824 | yes |
| 4 | 1 | 0 | 2 | progress, with both disks lost | 3,985,893 | |
| 4 | 2 | 0 | 1 | `new_ledger_stays`, with `AFTER_BOTH` | 949,940 | yes |

## In detail, as documented at 93af058

- The restoring end asks for chunks of 256 entries, up to 64 of each stream at once. The other end only answers.
- It asks again for a chunk that has not come after a round trip and a tenth of a base timeout. Later chunks are kept.
- If more than a third of the chunks are lost, as when a socket's buffer overflows, it asks for fewer at once.
- Neither end holds back an acknowledgement or a write in order to group it with others.
- Any other lost ledger update is sent again after a round trip and two writes. After four such retries the wait doubles, up
  to the usual retry time or one base timeout. Quick retries go on for eight base timeouts after `READY`, for the requests that waited.

### After both disks were lost

Each end offers the other all that it has of both streams, including restored entries that are not on its disk yet.
The two streams may still end at different times, so a verdict may be left without its request or its report. The
sequencer remembers such verdicts, because a backup may bring the missing entries later. It then ignores a report whose
pair already has a verdict, and counts a request's earlier verdicts towards it. So no pair or request gets two verdicts.
A follower that holds such a verdict refuses the request if its client sends it again.

### Memory

An end holds only the recent entries of a stream in memory. It reads older ones from its disk, through an index that
`storage/index.py` builds at the first read. A restoring site has at most about 65,000 entries that are fetched and
not yet written, or 1,000 for each stream if it restores more than 64 streams. On becoming `READY`, an end goes through
the ledger once, and keeps only open requests and the keys that it must remember (`replay.py`).

### Figures

These are from `sim`, on a line of four 2 ms hops. Times are simulated, and loss is per hop.

| Case | No loss | 1% loss |
|---|---|---|
| Wipe after 20 s of 40 clients, until a new request is delivered: median and worst | 157 and 173 ms, of 10 runs | 190 and 325 ms, of 100 runs |
| Wipe of a ledger of a million entries, until a new request is delivered | 624 ms | 956 ms |
| Memory that this takes, for both ends together | 30 MB | 28 MB |

`./test tests/ledger/test_restore.py` runs each case. Going through a million entries also takes each restarted end
a few seconds of real time, in which it does nothing else.
