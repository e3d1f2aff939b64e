# Outside clients' ledgers in the audit's rounds

## The problem

Rounds [shelved](streaming-audit.md) every row of a ledger that had served an outside client, because such a client may send any old key again. The last audit then
needed 3.6 kB and 16 µs for each of its requests, so an hour of `up` at 2,000 a second would have needed 26 GB.

## What can name an old request

The reason was wrong. The gateway answers an old key from its index, and the trace never hears of it. From reading the code we expected only a late cancel, and
the rule that no two requests share a key. So we let the requests go, and compared rounds with a whole audit on the explorer's cases. Four of the first 80 had false
violations. A restarted site is told again of every outside request since its index's mark, which may be its whole ledger, and those records are in the trace.

| Option | Why not, or why |
|---|---|
| Ignore what is told again | The replay is what a client hears after a crash, and nothing would check it. |
| Shelve a digest of what was told | An end that was down was never told, and each rule would need a second form. |
| Shelve the records that come again, and check them at the end | One restart early in the day would make the last audit read every shelf. |
| Shelve each request's entries, and fetch them in the round in which it is named again | Chosen. The ordinary checks run on them. Shelves are read from the newest back, until all are found. |

Keys have a table of their own, so that the last audit need not unpack the entries. No exact check of them can be flat: it must meet every key. Checking each round's
against all earlier ones would be quadratic, so they are sorted once, at the end.

## Figures

One ledger of the demo under `sim`, with requests for one measured pair, and a round every 20 simulated seconds.

| | Shelved whole | Now |
|---|---|---|
| The last audit of 8,000 requests | 0.15 CPU s, 29 MB | 0.03 s, 1.7 MB |
| Of 32,000 | 0.52 s, 116 MB | 0.10 s, 6.7 MB |
| The same, with keys sorted and not numbered | | 4.2 MB |
| Bytes on the shelves, a request | 144 | 59 |

Part of what is left is the exact waits, which stop growing at 500,000. With the retellings checked, the four cases and 75 in a row gave the whole audit's tables, findings and unchecked lines. Before that change,
one more case had differed only because we had cut the horizon to a twelfth.

## Where rounds are weaker

- An outcome that is told twice, in different rounds, passes if the site has restarted since the request was made.
- A restarted site is told of pairs without a gap, so built-in clients' old pairs may come again. Only their order is checked, and no client hears them.
- Shelves that were lost with a machine leave what is told again unchecked, and the summary says so.

## Two false verdicts after a machine was replaced

The explorer's cases never lose a trace, so the comparison above missed both. The outside check found the first, as 178 false violations in one run on three hosts.

- We took a site to have restarted only if its trace showed a second life. A replaced machine's trace begins anew, so what the site was told again went to the
  ordinary checks, which no longer held those requests. A gap in the site's trace now counts as an earlier life.
- We took an old request to have been let go if no SUBMIT record of it was waiting. That record is lost with its site's machine, while the entries are not. The other
  end's records were then skipped, and it could be blamed for never having been told. We found this by reading, and a test showed 8 false violations. A request
  whose entry is still held now stays with the ordinary checks.

The same run folder now has no violation, and 633 retellings are unchecked where 14,368 were. We did not go back to shelving whole ledgers, since both causes were small.

That fix was not whole. Two more came to light within minutes.

- Built-in clients' pairs come again behind any outside pair, but we expected them only once a round had let an outside request go. A held one now counts too.
  Two runs with 15 and 57 false violations have none.
- With a machine's SYNC records lost, a round takes some entries later than the other end was told of them. So "still held" must include the entries that
  wait in the streams. We found this by making `sim` retell everything, as a replaced machine does. Our first test had forged one record, and so had missed both.
