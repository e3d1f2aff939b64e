# Long ledgers: restarts that do not replay, and disks that are packed

**Problem.** A restart read and replayed every ledger from its first entry, and under `up` the gateway did it all again. Each stream was
read by scanning the writes of all ledgers. Most of the change is 920f467.

`benchmarks/restarts.py crowd300 10 60 240` sends SIGKILL to the busiest site. Each cell is one run, compiled, on a machine with a load
average of 60 to 110, so the CPU times say more than the wall times.

| Requests so far | 08233b4: wall, CPU s | Now: wall, CPU s |
|---|---|---|
| 30,000 | 0.85, 0.64 | 0.13, 0.10 |
| 137,000 | 2.3, 2.1 | 0.16, 0.16 |
| 530,000 | 14.4, 12.4 | 0.36, 0.17 |
| `up` resumes after that | 26 | 2.6 |
| Both sites' disks, bytes a request | 270 | 75 |

## Where a summary comes from

| Option | Why not |
|---|---|
| Only a place to start from: the oldest open request | One request for a million pairs pins it for a day. |
| The mover folds the entries as it packs them, which costs the sites nothing | It cannot know which outcomes a client has heard. A built-in client sends its request again after a crash, and must find it even if it has ended. |
| The site's state as of its latest write | Part of that is not agreed, so reconciling may cut it off. It also has ended requests that nobody has been told of. |
| The site's state as of what it has told its applications | Chosen. |

What has been told is agreed, so only the loss of both disks can undo it, and each stream's length and last `Epoch` detect that. It is also a
consistent cut: the update that brings a verdict acknowledges the request and the report that it answers. The one thing that the live state lacked
was the reports with no verdict, which now cost one entry in a map for each pair. A ledger with orphaned verdicts takes no more summaries.

A summary is a frame of a third stream, always at place 0, in an ordinary write. So the write log, mirrors, rollbacks and checkpoints carry it without
knowing of it. A file of its own would have needed all four taught, and could have been newer than its disk. It never causes a write, except
after a long replay, so a run with no restart keeps its traces.

This made the table of the latest 100,000 keys needless. A built-in client repeats a key only at a restart, when its request is waiting in `held`, and the gateway
knows outside clients' keys for good.

The explorer's cases are too short for a summary. `tests/ledger/test_summaries.py` therefore runs them with one at every write, and demands that
clients hear the same, to the byte, as when summaries are ignored.

## The gateway's index

We first meant to rebuild it lazily, when a client asks. But every `submit` asks whether its key is new, so the first one after a kill would have
waited for the whole history. The index now lasts, and is saved at each summary, which it stores as its mark. Rows wait in memory until then. That also
replaced the endless transaction that had kept it from meeting a full disk: a save that fails is simply tried again at the next summary. Ledgers with no outside request
never touch it, so a folder that `run` made resumes as quickly.

## Packs

These are the real writes of 2.5 s of `continental`, for both sites together: 65,417 requests, each with 0.8 writes and 4.7 frames.

| Layout | zlib level | Bytes a request | µs a request to compress |
|---|---|---|---|
| As written, a row for each write | | 288 | |
| In the order of the writes | 1; 6 | 93; 81 | 4.2; 14 |
| By ledger | 1; 3; 6 | 72; 69; 66 | 4.8; 5.7; 8.9 |

Either order would have met the target. By ledger was chosen because a peer that restores a wiped site then reads its own thirtieth of the disk. Columns
would be smaller still, and were not tried: they must know every entry's fields, and the parts need only an array's head.

Packing each lap as it comes fails on a slow machine. There a batch has two writes and fills 4 KiB, so a lap has about four writes of each ledger. Hence two levels: a move
adds one row, and 256 KiB of rows become a pack.

Packing is not free. Moving a lap of those 65,417 requests took 0.55 to 0.66 CPU s at 08233b4, and takes 0.6 to 1.6 s now, depending on how many sites pack in it. That is about 9 µs more for each
request, beside 700 for `run` and 150 for `sim`. Regrouping takes 3 µs of it, and compressing 2.6. Four threads in the mover took 60% more CPU time and saved no wall time, and
turning its collector off changed nothing.

At the end of a run somebody waits, so that last move does not pack, and skips the lap that has been moved already. With SQLite's own log kept to 128 pages, moving a full
lap and closing the files took 1.1 s, against 1.5 to 1.8 at 08233b4.

## Admission remembered the replay

A replay passes every request that it reads through admission, and `reset` then cleared only some of what that taught it. The time of the last pair, for one, was
the restart's if a pair had been replayed, and zero if not. In one drawn case a site admitted a request after a full replay, and refused it after a summary.
A replay now ends with a new `Admission` that is told only of the open requests, so no field that is added later can carry anything over.

## What a restart on `continental` waits for

A killed site answered about all 119 peers after 0.52 to 0.60 wall seconds, and we wanted 0.5. Planning its routes was our first suspect, and takes 43 ms. Reading the
write log was the second, since it led the profile. Without the profiler a full lap takes 46 to 62 ms, and passing over the batches that lack the site's number saved 5 to 9, so that was left out.

Most of the wait is simulated time, at a speed of about 1. In `sim`, the median ledger was ready after 165 ms and the last after 310. That one is empty, and its peer is 150 ms away and back: one round trip asks, and
one has the `Epoch` agreed. Busy ledgers need a third to fetch entries, but their peers are nearer. So sparing empty ledgers their `Epoch` would gain at most some tens of milliseconds, unless the
answer to the asking also brought the missing entries. Both change the modelled protocol, and neither was built.

## What is still as long as the ledger

A wiped site fetches and replays everything, and the fault sets a copy of the old file aside. Mirrors keep their writes unpacked.

An outline named every `Epoch` of a stream, so after about 7,000 restarts of two sites it would have outgrown a datagram, and they could not have reconciled. It now names the last 512. A disk that
has none of those in common is treated as empty.
