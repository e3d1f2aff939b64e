# A disk that fails, and a drain that gave up too soon

## The problem

Two sound runs ended with "a promise was BROKEN". In one, every sync of the write log failed with EIO. The other was a chain of
2,000 hops. They have one cause: the drain gave up, and the auditor knew of no reason why it should have.

- The appender caught every `OSError`, set a flag that meant "full", and tried again without a word. Simulated time went on, since a
  cluster that is up must keep answering. The host's own probe found plenty of room, so nothing marked the run as cut short.
- The drain allowed 100 tries of the longest *link*, about 5 s. One crossing of that chain takes 4 to 6 s, and a request needs about
  ten of them to be accepted, cut short, polled, settled and acknowledged.

## What was built

The flag became the error's number, from the appender and the mover alike. So the host can name it, and a site can tell `disk_full`
from `disk_error`.

Under `run`, a failing write is now only a slow one: time waits for it. Before, nine failed syncs in a row gave a run with other
figures than `sim`'s, and no warning. I had not expected that; the test for the lasting error suggested it. Under `up`, time goes
on, because clients should be refused and not left waiting. A closing cluster stops at the first error. Waiting for it to last was
wrong on paper: an idle drain uses up its 7 simulated seconds in less than one wall second.

## How long a drain may take

| Allowance | 2,000 hops | `continental` | Why not |
|---|---|---|---|
| 100 tries of the longest link | too short | 7 s | The fault. |
| 100 tries of the longest route | enough | about twice | The explorer finds stalls by this limit, and would get laxer on every small network. |
| 16 times the sum of the N longest links, which no route can exceed | enough | about 90 s | A lasting partition would be polled for that long. |
| The first, or 20 crossings of the network if that is more | enough | about as before | Chosen. |

Only the chosen one was built; the other figures are arithmetic. A crossing is twice the distance from one relay to the furthest, which
takes one search and is never less than the diameter. It is not the distance between sites, because a cut in a ring makes two near
sites far. Sites are left out of the search, since no route passes through one.

## Three small ones of one kind

Each assumed the machine that it was written on.

- Where a file system has no `fallocate`, the C library writes a byte into each block instead, and refuses a descriptor that appends.
  The reserve was opened with `"ab"`.
- A new folder's parent was synced, which needs the right to list it.
- `select` was there for its microsecond timeout. It takes no descriptor above 1,023, and a bridge inherits one for each site.
  `ppoll` has both, but Python does not offer it.
