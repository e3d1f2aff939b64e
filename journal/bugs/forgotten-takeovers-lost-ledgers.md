# A deleted `takeovers.json` lost confirmed requests

**Found by** an outside check, which deleted what the manual says may be deleted.

**How it showed.** In two ways, both silent.

- A spare without the file set its old disks aside a second time, and put them over the newer mirror that it held. The heir's folder was then lost.
- With the file gone on every machine, the first placement held again. The lost machine fetched its old mirror, and the heirs' ledgers lay unread.

**Cause.** A missing file was read as "no takeover so far". [The first fix](lost-takeovers-file.md) had tried that on one heir only, where the other hosts tell it the rest.

**Fix.** There are three parts.

1. `hand_in` compares each disk with the mirror, and keeps the one with the later write, as every other path between two copies does.
2. Before a host writes a ledger, it repeats the first placement and the takeovers in `disks/placed`, with the run's identity. The longer of the two records counts, so
   either file may be deleted, or `takeovers.json` put back from a backup, on any number of machines.
3. A folder without `disks/placed`, as an earlier release leaves it, is held against its reservations and its `taken-over/`. If those know of more takeovers, the
   host serves nobody, and says which file it needs. One machine's record is enough for all.

**The same with `placement.json`.** Six seeded runs then deleted 14 kinds of file, or put old ones back, in 42 steps: on one machine or on all three, after up to two takeovers, after
`down` or a crash, and sometimes with a whole folder. None lost a request. But hosts without a placement make one from the files that each holds, and then apply the takeovers to
it again. That this gave the same placement was luck. Worked out for a ring of 24 nodes, it does after every sequence of one or two takeovers. After three it differs in 6 of 12 sequences on
three machines, and in 60 of 80 on five. So `disks/placed` has the placement too, and a placement that is made anew is refused if it would part a node from its files.

**What else was thought.** None of these was built.

| Option | Why not |
|---|---|
| Only refuse, by the count in the reservations | The manual's own advice would leave a cluster that can never start. The count does not say who inherited what. |
| Keep the second record in `reservations` | The manual lets that be deleted too. Its lines have a fixed size, and a takeover's list of machines has none. |
| Always hold the records against the reservations | A live backup can have `reservations` from after a takeover, and the rest from before. It is sound, and would be refused. |

**A wrong guess.** The first tests passed without the fix. With three sites on the lost machine, every ledger had an end elsewhere that gave it back. They now have four,
and also check that no node changes its machine.

**Cost.** One small synced file at the first start, and after each takeover.

**Test.** `tests/cluster/test_deleted_files.py`.
