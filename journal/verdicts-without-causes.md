# Verdicts whose report or request is missing

## The problem

The explorer found three cases of a pair that was both `delivered` and `void`. In each, both ends lost their disks, one
while the other was still reconciling. That may lose entries, but it must never make a ledger contradict itself.

The follower had fetched both streams, and had not yet written them, when the sequencer lost its disk. The follower then
offered its copy as long as it was in memory, but its own stream only as far as it was on disk. So the sequencer became
`READY` with `Delivered` entries and without their `Opened` reports. It got those later as new entries, took them for
reports of chains that it had forgotten, and voided them. The model had not shown this, because it leaves out the meaning
of entries, and no promise of it spoke of two streams together.

## Options

| Option | Outcome |
|---|---|
| Offer only what is on disk, of both streams | Not built. It gives up entries that one end still has, and the rest of the copy would be a dead branch. |
| Offer restored entries of both streams from memory | Chosen (126cbce). They were on their author's disk once, so the rule that only durable entries leave still holds. |
| Remember verdicts that answer nothing | Chosen too. |

The first fix is not enough for every order. An end may become `READY` against a peer that has only part of its own stream,
and the peer may then go back to a longer backup before it has marked an era. The missing entries then arrive late, and
no offer could have included them. So an account keeps the verdicts that it has met without their request, and the chains
that its replay found with a verdict and no report. A late report of such a chain is ignored, and a late request inherits
its verdicts. A node that has never restarted skips both checks.

## How we know

The model has a new promise, `restored_in_full`. It holds in every state with three losses of either disk, and Spin finds a
counterexample with the old offer. Each of the three guards has a test that fails without it. The three saved cases pass, and
so did 4,000 new schedules. The late backup is tested only by handing letters to an account, and not in a whole run.
