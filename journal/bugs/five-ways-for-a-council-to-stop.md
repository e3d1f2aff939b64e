# Five ways for a cluster to stop while most of its machines are sound

**Found by** a review of our own records. Three had left the known issues with no word of why. None loses data. The figures are from the council's simulator.

**A replaced host without a vote stopped its replacement.** That was fixed at 94973bbb: each life reports the decision at which it joined, so any leader can tell the earlier.
`test_a_replaced_host_without_a_vote_is_told_to_stop_by_a_leader_that_never_saw_it` shows it. A host that was paused before its first answer has no such number. It cannot be told from one that has just been started, and wins as that would.

**Hosts that are killed one by one leave two that the next start needs.** No fix is possible while those two go on serving. What they confirm is only in their folders, so the other three cannot start alone.
Nor can they with just one of the two: its folder may be the one old folder that we promise to bear, and nobody else saw what came after it. A council that kept three voters would need three machines to start.
One that dropped none would stop at the third loss, and after two at the next restart.

**After two losses and the last holder's restart, the heir waits.** No fix is possible with three copies. The heir sees two silent machines and one that has restarted. It sees the same if the two are only cut off and the third has an old folder,
and then it would lose confirmed writes. [Spin finds that loss](restarted-holder.md) even if most old folders are found out. The safe way that it names puts a synced write on a majority into every confirmation.

**Starved hosts lose their leader.** [Stretched timeouts](../starved-hosts.md) fixed that for turns up to 2 s apart: all five hosts had their rights throughout a minute. With up to 4 s they had them for 1% of it, and with 8 s never.
A higher limit would only move that edge, and every loss among such hosts would be waited for as much longer. We have left it.

**Losing three of the five voters within 3 s stops a cluster of any size.** We tried more voters.

| Most voters | 9 hosts lose their first 3 or 4 | 15 lose their first 5 or 7 | Hosts that a start of 9 needs | Of 15 |
|---|---|---|---|---|
| 5 | Stop | Stop | 4 | 4 |
| 9 | Go on | Stop | 6 | 6 |
| All | Go on | Go on | 6 | 9 |

So it can be done for the council, but we have not kept it. Starts that work today would wait, every host would keep a connection to every other, and the model has at most five voters.
Nor would it be enough. A shard's three copies are on successive ranks, so the loss of the first three machines also takes every copy of the first shard. The cluster goes on when one of the voters is back.

**Tests.** Each of the last four has one that is expected to fail, in `tests/council/test_stories.py` or `tests/copies/test_stories_of_copies.py`.
