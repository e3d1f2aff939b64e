# Old folders and lost maps take one way in

**Problem.** Four releases left clusters with no map. Where a site's last write is had to be worked out from `placement.json`, `takeovers.json`, `reservations`, `in-doubt/`
and `mirrors.db`. Each release has only some of those, and the manual allowed deleting three. The same question comes up for a finished `run` that `up` takes up,
and when the council's files are deleted or old on every machine.

## Options

Only the last was built.

| Option | Finding |
|---|---|
| A stage before the council, in which old hosts fetch from mirrors as they used to | It keeps the mirror's server, its client and the rules of joining, about 1,000 lines. An empty host does not know that it should take part. |
| Replay the takeovers on the first placement | It keeps the old way of choosing heirs for ever. With the records deleted it puts sites back on old ledgers, which was one of the last release's losses. |
| **Ask each folder what it holds** | It needs no old record to be safe. |

Each host splits its `mirrors.db` into ordinary copies of epoch 0, and greets the others with the time at which each of its traces ends. A node goes to the machine whose trace
ends last. That choice only keeps the traces together. The ledgers are safe because a shard's first start takes the latest write of *any* machine.
The usual rule, that two listed copies are enough, would be wrong here, since two stale mirrors are two copies. Copies are compared by time and not by length,
because an old rollback made a file shorter.

The old records then serve three ends. They give the reserved time. They say whether a folder and its mirror were both bad, which must be announced. And they say whether a
missing machine can be done without. For that, an old folder counts as a restarted voter, whose quorum is the number of machines that the old releases needed: three of three or four, and four of five.

No old file is changed, and a folder is converted again at each start until the council has decided something. So there is no half-converted state to recover from.

## What did not move

`storage/store.py` still reads ledgers of format 1 itself. `check` and `report` must read a folder without changing it, and they open each file many times. A converter would have had to
copy the whole file into memory each time.
