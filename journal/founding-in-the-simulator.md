# The roll call under the council's simulator

**Problem.** Before a host can take part in [the council](council.md), it must find out which council that is, or found one. That was decided in five classes of `cluster/host`, between sockets, files and two clocks.
It was a second election, and only tests with real processes ran it. [Three losses](bugs/a-survivor-vouched-for-its-past.md) came from there. The council's simulator could not have found them: it began with every host in one council, and never spoilt more folders than a council can bear.

**Decision.** `cluster/founding` now has those rules without any I/O, and its `__init__.py` says how they work. `host/roll_call.py` and `host/seat.py` only carry them out.

| What | Was in | Is now in |
|---|---|---|
| Who is there, and who belongs elsewhere | `RollCall`, with its calls | `founding/roll.py` and `greeting.py` |
| Which council to join, and which map to act on | `Seat` | `founding/core.py` |
| When a start must wait or be refused | `Joined` and `OddFolders` | `founding/doubts.py` |
| Whether tokens must be revoked | `OldTokens` on every host, and the leader, which settled their doubts | The leader alone, in `decisions/review.py` |
| Reading a folder | `founding/` | `host/inventory.py` |

We kept the roll call beside Raft. We had thought of letting the first election carry the inventories, so that there would be one election only. But hosts that disagree on the hosts file or on the run must be told apart before they may vote,
and a stop must spread without any quorum. The one judgement that needs agreement, on the tokens, did move into the council.

## The simulator

`tests/rigs/council/starts.py` gives each simulated host a folder, a roll and a `Founder`, and the real decisions of a cluster that is up. A schedule has three to six machines and three events, each followed by a return of all in any order:

- Up to all but two machines are frozen, cut off or killed in turn. A token is revoked. The rest lose their folders, or all but their ledgers, or get copies back.
- One folder is spoilt, while most hosts restart. No token may be revoked then.
- One machine is given `down` while it is cut off, or all are.

Decisions are lost on purpose, so the council's own observer cannot be used. Instead, no host may serve with a revoked token, every loss must come with a doubt in the map, nobody may be stopped by a machine that stopped alone, and all must serve again.

| Code | Schedules | Failures |
|---|---|---|
| With the fixes for the three known losses | 60 | 2 in which a survivor waited for ever, and 2 mistakes of the simulator |
| With that survivor turned away | 1,600 | 8 in which a survivor served with a revoked token |
| With each right checked against the last report | 2,100 | 0 |

Both new bugs need most voters to be put back while a later host lives on. We had expected the review to cover that. It does cover the council's map, but that survivor used its own.
A schedule takes about 0.2 s of a core, and one on average loses decisions once. Each of ten rules is taken out in turn: the first 100 schedules catch eight, and a story catches the other two.

**What it does not cover.** It has no machines that join, no conversion of earlier releases' folders, and no runs that rewind. Those have tests of their own on the same classes, and tests with real processes.

**Size.** We had hoped for less code. The tokens' rules did shrink, from 90 lines on the hosts and 20 on the leader to one file of about 70. But with the new rules, the introduction and the imports of more files, `cluster/` has grown by about 240 lines.
