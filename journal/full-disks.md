# Full disks

## The problem

Under `up`, a cluster whose file system really filled was gone within 12 s, and `host.log` was empty. The only test
of a full disk put a file-size limit on one site, which reaches nothing but that site's ledger.

I guessed at the clock's mark, which is written every two seconds. That was wrong: on a 64 MB tmpfs, `2da377c` stayed up
for the 20 s that I watched, and said nothing in `status`. It died only with `--drop-traces`. The live audit's first
round comes after 10 s and needs room for its rows, a failed round ended the host, and the host's last words needed room too.

## Every write

| Writer | Write | On a full disk |
|---|---|---|
| Node | Trace | Up to 256 KB is allocated ahead. Then the node waits, and answers its clients meanwhile. |
| Site | Ledger, and SQLite's `-wal` and `-shm` | The write, or the opening, is tried again. |
| Site | Bookmarks, the built-in clients' notes | Allocated at the first start, and overwritten in place. |
| Site | History | Stays in memory until its file can grow. |
| Host | Fault log, `live.json`, `host.log`, seals, `host.json`, `engine.json`, `summary.json` | All or nothing, from a reserve. |
| Host | A `wipe` or `rollback` | Waits, with its site dead. |
| Mirror server | `mirrors.db` | Hangs up, so the site tries the next machine. |
| Live audit | Rows and checkpoint | The round is dropped, and the traces are kept for the next. |
| Final audit | Rows | A plain message that names `swapchain check`. |

The main commits are `9f64649`, `c8a11ef` and `cf7c777`.

## Options

**Who notices.** A site used to learn of a full disk from its own failed write. So the first request was taken in and
then hung, and a site whose log still had allocated room never refused. Now the host tries to allocate 512 KB ten times
a second, and tells its nodes through one shared byte. `statvfs` is cheaper, but sees neither quotas nor file-size limits.

**The host's writes.** Freeing one reserve when the disk fills is the usual way. But whatever filled the disk takes that
room too, and so do the sites, which try again every 50 ms. Allocating behind the end of each log would do for the logs,
but not for files that are replaced whole. So the reserve is freed in parts, from 16 KB up, at the moment of a failed
write, and is refilled before anybody is told that there is room. A program that writes in a tight loop can still win
every one of those races. One did so in a test, as the host was closing, which now ends in a plain message.

**A node with no room for its trace.** Keeping records in memory would let it go on, but a kill would then erase acts
that its neighbours had seen, and the audit could not tell that from a broken promise. So it waits. A waiting site would
leave its clients hanging, so the wait calls the gateway, which answers from the history alone. The node is then in the
middle of an event, which is why `cancel`, `measure` and `teleport` are refused as well. A waiting node also holds up
simulated time for all, so any other site whose client has waited for 0.2 s on a full disk answers in the same way.

**The history.** It was SQLite's own temporary database with no journal, in which a failed write is fatal. Memory alone
grows without bound. Copying to memory after a failure needs a journal, and a rollback that itself finds room. What I
kept never lets SQLite fail: one endless transaction, a file that is allocated 1 MB ahead, and a cache with no limit
while that allocation fails. The file moved to the run folder, so the temporary folder no longer matters.

**`down`.** No request can end while no ledger can be written, so a drain would only sit out its allowance. `down` stops
at once and says why. The open requests end when the folder is resumed.

## What other file systems taught

The tests use a tmpfs. I also filled 320 MB loop mounts, killed a site and a relay and wiped another site meanwhile, made
room, filled again, took the cluster down and resumed it. These were single runs of the demo.

| File system | Found | Now |
|---|---|---|
| XFS | `posix_fallocate` fails on a range that is allocated already, so a restarted site crashed. Making a file takes room too, which SQLite reports only as "unable to open". | A file is extended only past its length, and a site waits to open one. No crash, and a clean audit. |
| ext4 with 1 KB blocks | SQLite leaves holes in a new `-shm`, so the restarted site died of SIGBUS five times. A host that opens a ledger on such a full disk can die in the same way. | That counts as a crash and is restarted. The audit was clean. |
| btrfs | It copies on write, so allocated room does not help: 66 nodes' deaths by SIGBUS, and the host died at its mark. | New folders are marked as by `chattr +C`, and time stands still while the mark cannot be written. The host stayed up in 11 of 11 runs. Mapped writes can still fail, so sites still die and are restarted: 3 to 8 times in the three runs where I counted. |

On btrfs those deaths fall at the very write that clears a built-in client's note, just after its refusal has gone into
the trace. The client then sends the request again, and the audit called its acceptance a broken promise. That
happened in 3 or 4 of about 35 runs. A `kill -9` can hit the same gap. `117124c` mended it.

## Long paths

A long `--out` was thought to break a socket's path. No socket has one; the limit is SQLite's 512 bytes. A relative path
and `/proc/self/fd/N/` both fail, because SQLite expands them. Raising `mxPathname` looked unsafe, as its Unix code
has buffers of a fixed size. `storage/database.py` registers a copy of its file interface that leaves the short path alone.

## What each part does now

A disk counts as full when the host cannot allocate 512 KB besides its reserve. `run`, `sim` and a starting `up` then end
with a message and exit status 3. A cluster that is up stays up and loses nothing:

- Sites refuse new requests as `disk_full`, and still answer about old ones. `status` and `host.log` say why.
- Accepted requests wait until their ledgers can be written. A `wipe` or `rollback` waits too, with its site dead.
- No node may act without its trace. Each has room for 6,000 records or more, and after that simulated time stands still,
  so a fault that is given then takes hold only once there is room.
- With `--drop-traces`, traces are kept until the live audit finds room again.
- `down` stops at once, since no request can end. Open requests count as unchecked, and end when the folder is resumed. If
  the audit finds no room either, `down` exits 3, and `swapchain check` does the audit later.

## A site that had nothing to write did not know

A site learned of a failing log only from a write of its own. One that had none under way took the next request into its ledger, and that client then had no answer until there was room.
The test of a full disk hung on that in one run of 21. A site now reads the log's shared error whenever it considers a request. Only a request that is entered before any write
on its machine has failed still waits for room, since its entry may be on the disk.
