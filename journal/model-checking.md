# Checking the rules with Spin

## The problem

The rules were argued, not proved. Random fault schedules run the real code, but the cases that worried us need three
or four rare events in one order: a backup, a wipe, an entry that is durable and unsent, a rollback. A model checker
tries every order. Spin was chosen because it is one Debian package, and no other checker was tried.

The models follow the code method by method, not the design. Writing them meant reading each condition closely, and
that found one of the two bugs before anything ran.

## What it found

**A backup could split a ledger for good.** Both disks are lost, the ends carry on with a new ledger, and then someone
finds an old backup and restores it at one end. That end's *copy* is now of a stream that no longer exists. Only an
author checked for forks, and this author was `READY`, so it took the copy's length for an acknowledgement. From then
on it counted new entries as agreed without sending them. Losing both disks is outside the promises, but the damage
reached requests made long afterwards. Spin found it in 13,637 states, when asked whether reconciling ends with the
limit on lost disks lifted, and `sim` replayed it.

The fix has two parts. A restarted end also cuts its copy where it forks from an author that has aligned already, and
nobody takes an acknowledgement from an end that is still `ASKING`. The second costs a restarted end one more round
trip before entries flow to it. The other way, to send the `READY` author back to `ASKING`, was not built: it would
throw away the new ledger for the old, and need a running account to be rebuilt.

**A restarted end chased a moving target.** It waited until its copy was as long as the peer's stream in the letter
at hand. That length includes entries not yet synced, which no letter carries. A peer that appends more often than
once a disk write is always ahead. The model could not show this, as it has a fixed number of entries. In `sim`, with a
request each millisecond over two 2 ms hops and the follower down from 100 to 110 ms:

| Target | First pair after the restart | Refused, of 1,500 |
|---|---|---|
| The length in each letter | 418 ms, once the peer had begun refusing | 44 |
| The least length in any letter to this life | 192 ms | 0 |

Any letter to this life will do, since it was written after the fence and so covers all that an earlier life
acknowledged. The model checks the new rule. Both bugs are tests in `tests/test_found_by_the_models.py`.

**Nothing was wrong with leases**, but two rules do less than was thought.

- The gates are not needed for the first promise. A lease that has crossed the whole chain proves every swap and the
  far end's lease by itself. The gates only narrow the window in which a fault makes a pair one-sided, so that is what
  the model asserts of them.
- As the code stands, two neighbours cannot pick different tries. A side that misses a herald aborts, where the design
  had it go on to the next round. A demo run with 5% loss, 5% duplicates and links that work half the time had 1,169
  aborts and no mismatch. The check stays, as it costs one comparison and keeps safety independent of how heralds
  work. The model lets each side pick any try, which is worse than the code, and needs the check.

## Keeping the search small

| Choice | Why |
|---|---|
| Lease messages are a set that only grows, not a queue. | Loss, duplication and reordering all come free, with no bound on a channel. |
| A finished part forgets all, and so does its inbox. One side's try is always called 1. The search stops when both ends are done. | 11.8 million states became 1.7 million, with one crash. That paid for a crash at every node: 2.8 million. |
| A clock's error is chosen anew at each reading. | No skew in the state, and it covers drift. |
| A letter arrives at once, or sits in one of a few slots. | Letters carry lengths, so a set of all that were sent is far too large. One slot already costs a factor of 30. |
| A write lands when it begins, and the end hears of it later. | A write that a crash loses is the same as one that never began, so no write in flight is stored. |
| A stream is one number, with a digit for each entry. | Equal streams are equal states, and a prefix is a mask. |
| Progress is an assertion: from every state, run a calm with no faults, see that it settles, and undo it. | It adds no states, and needs no fairness. In the calm an end sends only if its retry timer would be running or to answer a retry, so two ends that wait for each other would show. |

A mistake on the way: the first `NO_EPOCH` switch gave a counterexample at once, for the wrong reason. With no era to be
acknowledged, the end simply never left `MARKING`. Each switch now names the one promise that it must break.

## How far it has been checked

Complete searches of `ledger.pml`, none with an error. Times are rough: one core of a busy machine, `gcc -O2`. Pass
the bounds as `-DRESTARTS=3` and so on.

| `RESTARTS` | `APPENDS` | `HELD` | `BACKUPS` | Checked | States | Seconds | In the tests |
|---|---|---|---|---|---|---|---|
| 2 | 2 | 1 | 1 | all | 3,453,366 | 18 | yes |
| 4 | 1 | 0 | 2 | all | 1,954,204 | 10 | yes |
| 3 | 1 | 1 | 1 | all | 4,467,644 | 27 | |
| 2 | 1 | 2 | 1 | all | 1,486,245 | 10 | |
| 3 | 2 | 0 | 2 | all | 2,336,286 | 13 | |
| 5 | 1 | 0 | 1 | all | 6,526,569 | 31 | |
| 3 | 1 | 0 | 2 | progress, with both disks lost | 246,897 | 1 | yes |
| 4 | 1 | 0 | 2 | progress, with both disks lost | 3,102,836 | 15 | |
| 3 | 1 | 1 | 1 | progress, with both disks lost | 6,069,073 | 34 | |

These are bounds, not a proof. The deepest counterexample to any switch needs three restarts. Nothing ties the models
to the code but reading, so a change to a rule in `ledger.py`, `half.py` or `swap.py` needs the same change here.
