# When the auditor may blame the protocol

## The problem

At 2da377c the auditor erred both ways. It said that a promise was broken where work was only unfinished: `check` on a
live demo gave 24 to 54 violations each time, `sim skew12 --set channel.loss=0.4` gave 37, and `run demo --speed 3000`
gave 31. And it passed pairs that opened at one end only for no reason at all, such as a cancel. Both need the same thing: to know
what, other than a bug, can explain a history.

## Unfinished work (791966a)

The live violations all had one cause. Each site's trace and disk are read together, but two sites at different times. The auditor took a
disk to be complete up to the end of the run, so an entry that reached it after it was read "was never on both disks".
A live disk now counts as possibly holding every entry. We considered reading all traces before any disk, which needs another
barrier between the workers, and cutting all traces at one time, which is wrong because a node that lags can still write
earlier stamps. A live folder is known by the lock that the engine holds. A missing `engine.json` is not enough, since a
killed run lacks it too and should get a `summary.json`.

For a drain that gives up, our first rule was that any loss makes every missing outcome unchecked. That lost a planted
bug: a site that never announces a void pair, which needs loss to show. An end hears the sequencer's entries in order, so
an entry that was skipped before a later one was told is now a violation whatever the loss.

An interrupted run with open requests used to say that all promises held, and exit 0. It now exits 1 as unchecked. A run that ends with two sites kept
apart by a lasting fault still exits 0, since the promises allow an outcome to wait for the healing.

## One-sided pairs (7e63aa2)

| A fault excuses a pair if it | Why not |
|---|---|
| is anywhere in the run | One kill in `continental` would switch the check off. |
| is on a route short enough for the lease | Sound, but in a small network every node is. In the demo, even with `fade_ms=25`, the relay that we first tried as "far away" was on such a route. |
| is on the chain itself | Unsound for `confirmed` pairs, whose confirms take the quickest path and not the chain. |

So we use the chain for every pair, and add the routes for confirms only, counted from when the other end had its
commit. A `leased` end that has its commit in time needs no other message, so there only a fault on that end counts, and loss does not.

The chain phase knows the chain's nodes, and the ledger phase knows the verdict and the run's lateness. A new table,
`misses`, carries the few suspect pairs from one to the other. A column in `ends` would have changed rows that old checkpoints hold.

Three things surprised us:

- An `after_swap` fault acts before it is logged, and may never be logged, since the relay holds back results while it
  waits. Its hold is read from the scenario and from the live faults.
- We took a chain's identity for the time at which it was planned. Of 5,000 random schedules, four gave false
  violations, all on microsecond links and all just after a restart, when stamps run up to 1 ms ahead of the clock. The
  chain phase now starts from the first load, and the ledger phase allows for that millisecond.
  A later search of 8,000 schedules, with cancels and full disks, gave no false violation.
- After a gap in a trace, the time at which an entry was agreed is only a lower bound. We used it as the latest time for the crash
  that excuses a void pair, which gave a false violation on three machines with one replaced.

## What stays coarse

Traces do not say which message was lost or late. So any `channel.loss`, and under `run` a single late message or a second
machine, excuses every pair that a missing message could explain. A trace record for each late message would make that
local, at the price of traces that swell just when the machine is overloaded. We did not build it.

A fault that fires twice is seen only if both firings are in the logs that the audit has.

## Old folders

The rules apply by the format that a folder was made with. A version in each BOOT record would also have judged the new
lives of a resumed folder, but a pair can span lives, and few folders are resumed across a release.
