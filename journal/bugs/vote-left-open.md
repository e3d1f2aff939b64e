# A vote whose host had died stayed open for good

**Found by** reading the rules of votes. If the proposer died before it could withdraw, the vote stayed on the disks. When any machine failed, even
days later, the others had to carry it out against a healthy one.

**Fix.** A host that holds a vote while every machine is there asks them all for a promise. If all give it, none knows of a decision, and the vote is
withdrawn. For that a host that knows of a decision votes no more, a proposer that has promised a later ballot announces nothing, and word of a
decision counts only while it is fresh.

**Cost.** A host votes only once it has been up for four wall seconds.

**What is left.** While the proposer is away, it may have the decision on its disk, so no vote before its return may decide anything else. Overruling
it would need machines to undo a takeover and to refuse one that they hear of. That blocks a majority if the second proposer dies too, so we did not build it.

**The second fix.** Such a vote used to carry the open takeover out, even against a machine that was back. Paxos only forbids another value, and a proposer
may always give up, as `models/ballots.pml` already allowed. So it now gives up if all the machines that the open vote names have answered. That costs no
takeover of a machine with sites: the dead proposer would have been an heir, and no mirror is vouched for across a takeover.

**A third attempt, in the model.** We tried two ways to close the vote without the dead host, and Spin finds two decisions for each.

| Rule | What goes wrong |
|---|---|
| Withdraw once all but the proposer have promised (`OVERRULE_A_SILENT_PROPOSER`) | The proposer had its majority, and has taken the decision up. |
| Let a voter know first, and never the proposer (`TELL_A_VOTER_FIRST`) | That is safe by itself, but only moves the gap. Now that voter's death leaves the vote open, and overruling it fails in the same way (`OVERRULE_A_SILENT_VOTER`). |

Some machine must be the first to know, and if it falls silent just then, the rest cannot tell whether it does. So no rule for the vote can
close this. What could is to carry the open takeover out and then take over its dead heir, whose inherited sites have no mirror of their own yet. That changes
which copies an heir may trust, and was not tried.

**Test.** `tests/cluster/test_partial_cuts.py`, the last three in `test_takeover_rules.py`, and `models/ballots.pml`.
