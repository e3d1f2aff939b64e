# Timeouts that stretch when hosts are starved

**Problem.** [The council](council.md) gave up on a leader after 0.75 s, and a right to serve lasted 1.5 s. Beside other busy programs a host's turn can come later than that.
No leader then lasted and every right was over when it arrived, so all sites were silent and `down` did not drain. We first saw it when test clusters shared their cores.

**Decision.** Each host measures the gaps between its own turns. From the third longest of the last ten seconds it works out a factor of 1, 2, 4 or 8, and its messages carry that.
The leader passes on the highest, and puts it into the map for the shards' timeouts. `cluster/council/stretch.py` has the rule.

| Option, all but the last weighed on paper | Why not |
|---|---|
| Longer timeouts always | Bystanders wait for a lost machine's right, so every loss would cost more. |
| Timeouts from measured round trips, as in TCP | A wire that heals delivers old messages, which look like a slow peer. And with no leader there are few samples. |
| Back off after each false alarm, as a `run` does after each recovery | Under `up` each false alarm crashes a machine's nodes. |
| A higher priority for the host | It needs root, and does nothing under a quota or a hypervisor. |
| Each host's own lateness | Chosen. A dead or cut-off machine stretches nothing, so a real loss is found as soon as before. |

**A longer right is the only part that bears on safety.** A new leader must outwait every right that its predecessors gave. So the log has a bound, which is raised before the first longer right and lowered after the last has run out.
Four stories in `tests/council/test_stories.py` each fail with one part of that removed. The Spin model has no clocks, and is unchanged.

## What it gains

Five hosts of `demo` shared one core with 60 busy loops for a minute, while a client asked one site again and again. Each row is one run.

| | Answers during that minute | Longest silence, s |
|---|---|---|
| Before | 1 | 58, until the loops ended |
| After | 6 | 19.5 at first, and then 5 to 8 |

No shard restarted in either. The factor was 4 and then 2. In the simulator, hosts whose turns are up to 2 s apart keep one leader and unbroken rights.

## One starved host should not delay the loss of another

The highest factor first held for all. So with one host of five starved, the others' rights lasted 12 s too, and the voters bore a dead leader's silence for 6 s.

A right needs three things in time: the host's report, the leader's turn, and a quorum. Each host's right is now stretched by the needs of just those, and the log has a bound for each host.
Every `Append` tells its voter the same factor, for the leader's silence. Once a voter has no leader it goes by the highest factor again, since the election may need anybody.

| Five simulated hosts, one with turns up to 2 s apart. Seconds until a takeover, over ten seeds | Before | After |
|---|---|---|
| Another is lost | 13.4 to 13.7 | 2.9 to 3.2 |
| The leader is lost | 19.1 to 19.6 | 6.0 to 6.2 |

The new leader must hear the starved host once, before it knows that the long right is not that of the lost one.

| Option | Verdict |
|---|---|
| Leave out every voter that a quorum does not need just now | On paper, of three voters the loss of the sound one would then end the leader's own right, just when it needs the starved one. So one is left out only of five. |
| Leave out the machines that the map calls slow | On paper, the council would have to read the map, and a `run` has no such verdict. |
| Wait for a takeover by the lost host's own right alone | Built. When two of three hosts were starved all at once, one lost its nodes, since its last right was from before. The factor that all share now counts too. |

## What is left

- The first two late turns stretch nothing, so that a pause does not delay a later takeover. A sudden overload can therefore still cost an election, or restart a shard.
- A machine that is lost while the council needs a starved host is waited for up to 12 s.
- A timer for an election that was set during the starvation does not shrink afterwards. In 1 of 1,300 schedules beyond the tests' seeds, the only host that could win had a fourfold timeout besides, and a new council took 41 s to settle.
- Gaps of much more than 2 s are beyond the largest factor. The hosts then wait until they have their cores back.
