# What the code assumes of the system and its libraries

This describes the code before [keeping-time.md](keeping-time.md), [real-crashes.md](real-crashes.md),
[write-log.md](write-log.md) and [full-disks.md](full-disks.md), which changed some of these beliefs and limits.

## The problem

Fault tests kill processes, but cannot cut the power, and they run on one set of library versions. So a wrong belief about
SQLite or a system call can pass every test. We listed each such belief, and held it against the Linux man pages (6.03),
SQLite's and each library's documentation and, where one was possible, a small experiment (Python 3.11.7, SQLite 3.40.1).
No power was really cut: what is said of that comes from the documents and from `strace`.

## Beliefs that were wrong

| We assumed | In fact | Mended by |
|---|---|---|
| A reader needs no `synchronous`. | The last connection to close moves the log into the file and deletes the log. With `OFF` it syncs neither, so `check` on a crashed folder could expose confirmed entries to a power cut. | The auditor opens disks with `FULL`. On a closed disk that costs no sync at all. |
| What can be read from a disk is durable. | A node killed between SQLite's write and its sync leaves a whole commit in the page cache. Its next life read that, and acknowledged it. | Opening a disk syncs its log. SQLite holds no lock on that file, so closing it again drops none. |
| A disk can be read in a read-only folder. | In WAL mode it cannot, without the files beside it: "attempt to write a readonly database". The audit then called every ledger unchecked. | Such a disk is opened as `immutable`. |
| A node's two threads can share a connection. | It is safe from crashes, but one connection has no isolation: a read that was under way saw a later write. | A read gets its own connection. |
| Syncing a new file keeps it. | fsync(2): its directory needs a sync too. The clock's mark, the fault log and the live audit's folder lacked one. A lost mark would let identities repeat. | Those directories are synced. |
| A line appended to the fault log is whole. | A power cut or a full disk can leave part of one, and the folder could then not be resumed or checked. | An unfinished line is ignored, and cut off before the next. |
| A renamed draft has its content. | Only if it was synced first. A site could come back with a new token. | Address files are written like the other durable ones. |
| A bookmark can always be written. | Its file was sparse, so a full disk could crash the node. | It is allocated at the start. |
| A child can always be waited for. | wait(2): not while SIGCHLD is ignored, which is inherited. Started that way, `run` failed with "No child processes". | The nursery resets it. |
| Typer 0.15 and Matplotlib 3.8 will do. | With the first, even `--help` crashed on a `Literal` option. The second drops a legend's label that starts with `_`. | 0.19 and 3.10. We found both by installing the lowest version of every dependency, and running 315 of the tests. |

## Beliefs that held

- **SQLite.** With WAL and `FULL`, each commit syncs the log before it returns, and the directory is synced when the file and
  the log are made. Both show in `strace`. No connection crosses a fork: the nursery opens none. Nothing else opens a disk's
  main file, which would drop SQLite's locks. A write that is tried again and was in fact stored does no harm, since a
  frame names its place. The known race in resetting a log needs two connections that write or checkpoint at once; a disk
  has one writer.
- **mmap.** A shared mapping is the page cache, so a record survives SIGKILL, but not a power cut. The boot id tells those
  apart. `posix_fallocate` comes before each mapping, so a full disk is an error and not SIGBUS. Offsets are multiples of 64 KiB.
- **UDP.** `sendmmsg` reports an error only if the first datagram fails, and the loop then skips just that one. `recvmmsg`'s
  timeout does not work as one would think, and is not used. `SO_RCVBUF` is capped silently, which can only lose datagrams.
  The stand-in for the C module uses `select`, which takes descriptors below 1,024; a node moves its own down.
- **ppoll.** A signal handler ends it with EINTR, which is taken as an early wake-up. Its clock and Python's `monotonic` are
  both `CLOCK_MONOTONIC`.
- **PR_SET_PDEATHSIG** follows the thread that forked, is cleared by a fork, and is not sent if the parent has gone already.
  The nursery is made in the main thread and has no other; each child sets it anew, and then checks its parent.
- **Signals.** A process is signalled only until it is reaped, so its number cannot be another's. SIGSTOP takes effect
  a little after `kill` returns; a death is stamped only after the wait.
- **flock** belongs to the open file, so the host's children keep the folder locked until the last is gone, as intended.
- **msgspec.** `gc=False` is on entries and mail, which hold no cycles. An identity fits 64 bits for 4.4 simulated years.
- **mypyc.** `i64` does not check for overflow; the hash keeps its products below 2**62, and compiled and interpreted
  runs of the demo give the same traces. Compiled code checks librt's ABI as it is imported, and fails loudly on a mismatch.
- **pymetis** wants both directions of each edge, positive whole weights, and shares that add up to at most one. Hosts
  compare their placements as they meet, so a build that partitions differently cannot go unnoticed.

## Limits that remain

- The clock's version counter has no memory barrier. That is right on x86-64, whose stores and loads keep their order. On ARM, a
  node could for one reading mix two pieces of the clock.
- A gateway's index is a temporary SQLite file with no journal. If the temporary folder fills up, the node crashes and the
  cluster stops; the ledgers are safe. We tried a journal in memory, in order to wait and retry, but after one failed
  write the next read failed too.
- `engine.json` and the traces are not synced when a run ends. After a power cut in the next half minute, the folder may say
  that it was closed and yet lack its last records.
- On a copy-on-write file system, allocated blocks may not prevent SIGBUS. `--drop-traces` needs one that can punch holes.
  WAL needs all of a disk's users on one machine, which holds, since each host has its own folder.
- The audit's and the sweep's workers are forked from a process that may have threads, which Python 3.12 warns of.
- A compiled wheel needs a librt with the same ABI, and nothing pins that.

## Builds of Python differ

conda-forge's Python 3.13 has no `os.memfd_create`, so `run` failed at once there, although all tests passed on the usual build.
We now call the C library for it, and checked every other name of `os`, `mmap`, `select`, `fcntl` and `signal` that we use against that build.
