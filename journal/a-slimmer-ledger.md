# A slimmer ledger, and a shorter way to the disk

## The problem

The sites decide the rate of `run continental`, and a site spent 23% of its time on its ledgers and 13% on its disk.
Call stacks from `perf` showed that most of this was not our own code. It was msgspec, `struct`, zlib, lists and boxed
numbers, whose code and data are cold at the start of each turn. The largest items were building and encoding a
`NumberedWrite` (2.8% of a site's samples), decoding entries (1.2%), and the checksum of the note of the last write (1.2%).

## What changed, and what each step gained

All figures are of compiled builds, on four cores of a machine that was busy with tests.

**The ledger** (a2e90d62).

- `protocol/messagepack.py` writes and reads the three entries that every request has. A `Job` reads its terms from the
  encoded request. [An earlier decision](work-per-request-at-a-site.md) kept msgspec so that the format would be written
  down once. It now stands twice, and `tests/ledger/test_encoding.py` compares the two at every length of a number or a text.
- Every number is an `i64`, and the fields that each update reads come first in their objects.
- An update carries its entries as bytes. The ledgers that wait for a write, and the requests that wait for the disk, are linked lists.
- What the applications have heard is in the `Job` itself. One unanswered report needs no table.
- A review of deadlines sorts only the requests that it ends.

`benchmarks/instructions.py` counted 565,077 instructions for a request before this step, and 552,392 after. That covers all nodes and the audit, and no cache miss.
The traces and the stored writes of `sim` were the same to the byte on a `continental` of an eighth of the size: plain, with 2% loss,
with swaps of 0.5, and with kills and a wipe. One case can differ in principle. Entries that overtake others now wait one by one,
so a shorter repeat of an update no longer displaces a longer one.

**The disk** (f8967ab9). A site encodes its write itself, and copies it into its slot with a direct call. It keeps its unmoved writes
as lots of bytes, and decodes them only after a fault. The note of its last write is three mapped cells, with a CRC-32 that is worked out bit by bit.
It reads the wall time from a cell that the appender writes. Under `up` it still looks for its three files at every write,
but with three bare system calls that start from the folder's descriptor, and not from `/proc/self/fd`.

The table has the time of one `write` and one `done` of 270 bytes, without the sync. Each cell has the medians of three runs in turn.
For the cold rows, 64 MB were copied before each write, which evicts more than a real turn does.

| µs | Before | After |
|---|---|---|
| `run`, warm | 1.8; 1.1; 1.1 | 0.7; 0.7; 0.6 |
| `run`, cold | 96; 91; 73 | 26; 30; 30 |
| `up`, warm | 23; 24; 23 | 4.8; 5.0; 4.8 |
| `up`, cold | 181; 220; 262 | 47; 59; 56 |

After both steps, and the first changes to the scheduler, msgspec, `struct` and zlib have 0.3% of a site's samples, where msgspec alone had 2.9% on the smaller network.
What is left of them is the summary that follows every 256 entries, and the start. A `Void`, a `Cancel` and an `Ended` still use msgspec, as do outside clients' requests.

## What failed, and wrong guesses

- **We could not measure either step in the real run.** We took the sites' samples over the relays' in one `run continental`, expecting the load of the machine to cancel.
  It does not. With the start included, the ledger's step gave 0.561 before and 0.563 after, and the disk's 0.501 and 0.459. For the steady part alone, in later runs,
  they gave 0.425 and 0.347, and 0.355 and 0.381. On 32 quiet cores, the first step and a first slimming of the scheduler together showed no gain in the rate.
- **Fetching a ledger's nine objects together** when an event first needs one (a7003f68, reverted) gave 0.440 by that measure, against 0.460 and 0.458.
  That is inside the scatter above. A wider prefetch for whole turns had just lost 7% on 32 cores, so we left it out.
- We expected the misses to be those of the page tables. But a site's objects already lie in huge pages.

## What is left

The ledger's own functions still take 12 to 16% of a site's samples, and about 10% of `sim`'s events. Nearly all of that is the first touch of an object.
Writing a frame follows six pointers, from the `PeerState` through the replica, the stream, its ring and the entry to its bytes, and each is a miss.
Two things would shorten that chain: an entry that holds its bytes in the same object, and a peer's objects laid side by side. We built neither.
Under `up`, each new request also tries the disk with a write of one byte, since it cannot be refused later. That stays.
