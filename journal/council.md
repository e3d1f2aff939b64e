# One council for all of a cluster's decisions

**Problem.** The hosts agreed in five ways: two kinds of Paxos, reservations, grants, and gossip about faults. Each inferred its state from which files exist, so a missing file read as
"nothing happened". Two losses of confirmed requests at df732b1 came from a deleted `takeovers.json`. Every host also talked to every other.

**Decision.** One Raft log, in `cluster/council/`, that knows nothing of what it decides. Its core does no I/O, so a simulator drives the real code.
The package's `__init__.py` says how it works. This entry says why.

We wrote it ourselves because Raft trusts its disks, and a folder here may come back empty or as a backup. It has about 1,100 lines of core and 460 of driver, where we had expected 600 for the core.

## Old and empty folders

The plan added three rules to Raft: lives, sure voters, and a larger quorum for those that are not sure. They hold for fixed voters. With textbook majorities, the 41st random schedule lost a decision.
These are the places where the plan had to change.

| The plan | What we found | Now |
|---|---|---|
| Voters change one at a time, which in Raft needs no joint quorum | That rests on the two sets' majorities sharing one voter, and that one may be the old folder. Spin loses a decision when three become two or four, and when five become four (`NEW_VOTERS_ALONE`). | A change needs a quorum of both sets. So a lost voter is also replaced in one change, and never leaves an even number in between. |
| Every vote names the life that it answers | A term can do that by itself, as a Paxos ballot does. | A term is a number and its leader's life. There is no `voted_for`, no split vote, and no second leader in a term whatever a disk forgets. |
| A sure voter counts only while the log names no later life for it | Spin finds no use for that while a life ends before the next begins: it has the same 3.6 million states with the rule and without. It is needed when a paused host is replaced and then wakes (`TWIN`). | It stays. The woken host is [told to stop](bugs/council-stale-words.md). |
| Empty folders count only in a quorum of all | That lets the first five hosts, once replaced as voters and then emptied, found a second council. | The first election needs every host. Since [a later loss](bugs/empty-folders-revived-old-seats.md), so does any quorum that rests on an empty folder. |
| Nothing on when a newcomer votes | Seated at once, it counts for nothing until it is sure, and three voters plus it bear no loss. | Its life is named first, and it is seated once it is sure. |

Beyond the limit of one old folder, a host may have applied entries that the council lacks. It compares terms at its last applied entry, and stops with an error. That is no guarantee: a snapshot can hide the difference.
An election at which that could have happened begins an [era](bugs/a-survivor-vouched-for-its-past.md#the-cause-and-eras).

**Lost voters are dropped, down to two.** After two of five are lost, the three would otherwise stop at the next restart of any, since they then need four. The price is that the two that are left last
are the only ones that count. If hosts are stopped several seconds apart, the next start needs those two machines, or an empty host in the place of one.

## The rest of the design

| Question | Chosen | Why, and what else was weighed |
|---|---|---|
| When do messages wait for the disk? | Never. An acknowledgement says how much is saved, and a vote is sent once its term is. | Syncing before each send is simpler, but a disk that is busy with a checkpoint would then cost an election and every right to serve. With saves of 2 s, the simulator keeps both. |
| How is the log compacted? | At once. A host stores its state and the few uncommitted entries, whole. It keeps 64 applied ones in memory for hosts that lag. | There is no growing file, and no search for where two logs part: a leader resends from the follower's commit. It suits a state of up to a megabyte that changes a few times a second. |
| How is that stored? | In two files, each overwritten in place and synced in turn | Renaming a draft needs free room. With one file in place, a power cut of all machines could empty several folders. With two that alternate, damage to the newer would pass for an old folder. Files that give an I/O error are not taken for empty, as they were at first: the error may pass. |
| How does a host ask for something? | It keeps the wish in its report until the state shows it. | Forwarded proposals need retries, and a way to tell repeats apart. |
| What must a host have applied before it serves? | All that was in the leader's log when it came back | So a decision that was made because its right had lapsed always reaches it first. Waiting for every pending entry would let one slow commit stop all hosts. |
| What if a host can send but not hear? | A report must echo a recent answer, or it does not count. | Otherwise the host would have no right, and yet never be taken for away. |
| How long may an election take? | A quarter longer each time, up to eightfold | Our first rule counted an election as failed only once its term was saved. With saves of 2 s, none then ended in 20 s. |

One of Raft's rules cannot be seen to matter here: that a leader counts copies only of its own term's entries. Each message carries the log to its end, so no voter saves an earlier entry
without the leader's first. The check stays, for the day that messages get a size limit.

## The simulator

`tests/council/` has it. A schedule is 3 to 12 simulated seconds of faults, and then a calm in which the council must settle. One in five goes on to lose machines for good, or to harass one host while the leader must stay.
Most schedules use slower heartbeats than the real ones, which spares idle turns. In half of them some hosts are four times as slow to give up, so that two leaders overlap.

**Our wrong guess was that random schedules would catch a missing rule.** Checking only what hosts applied and when they served, 1,500 schedules caught 11 of 27 removals. They missed even an acknowledgement before the save,
since a loss needs several faults in a row. So the observer now looks one fault ahead: would a power cut undo this, and could a host that lacks it be elected? That one then fails in the very first schedule.

The tests now catch each of 37 removals, 14 by random schedules and 23 by scripted stories. Several of the 23, such as the joint quorum, were missed by 1,000 random schedules even so. The large runs say little about those rules, and
[Spin](../models/README.md#the-council-and-the-copies) says more. The [bugs that it did find](bugs/council-stale-words.md) cost time, and none lost a decision.

| `python benchmarks/council_schedules.py` | Commit | Schedules | Failures |
|---|---|---|---|
| `roll-call 250000 650000` | 6228d80f | 650,000 | 0 |
| `roll-call 0 20 1000`, with 1,000 hosts | 6228d80f | 20 | 0 |
| `run 1000 15000`, with the real `decide` of a run | 985b1a4f | 15,000 | 0 |
| `roll-call 0 238500`, before the last fix for replaced hosts | eb5ff2f2 | 238,500 | 0 |

We aimed at a million, and had the cores for these. The first row had 11.7 million decisions, 1.6 million leaders, 0.43 million changes of voters,
1.3 million old folders and 0.8 million empty ones.

A schedule takes about 9 ms of a core. Compiling the core and the simulator with Cython gained nothing.

## What it costs

In the simulator, when idle, with a report of a few bytes. Each cell has messages and bytes per second, sent and received.

| Hosts | A host that does not vote | A voter | The leader |
|---|---|---|---|
| 10 | 8; 648 | 28; 1,788 | 152; 10,392 |
| 100 | 8; 648 | 28; 1,788 | 872; 68,712 |
| 1,000 | 8; 629 | 27; 1,750 | 7,737; 631,114 |

The transport adds a ping each second from every host to each voter, to keep the connections open. We had left that out at first. When the leader was lost, every host then shook hands with every voter
just as those held their election. With 40 hosts on three busy cores, all followed a new leader after 4.7 s (the median of seven, 4.2 to 5.8). With the pings, two tries took 1.3 and 1.4 s.

`python benchmarks/council_hosts.py 5` was run once at 985b1a4f, on three cores of a virtual machine that were busy with other work.

| | Median | Range |
|---|---|---|
| Share of a core that an idle host uses. The leader used 3.9%. | 2.3% | 2.2 to 2.4% |
| From a report until its sender has the decision, 100 times | 25 ms | 9 to 52 ms |
| From the killing of the leader until all follow another, 7 times | 0.85 s | 0.79 to 0.91 s |
| And until all have the decision that it is away | 2.40 s | 2.37 to 2.51 s |

A council of real processes has not been tried with more than 40 hosts, or on more than one machine.
