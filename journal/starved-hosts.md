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

## What is left

- The first two late turns stretch nothing, so that a pause does not delay a later takeover. A sudden overload can therefore still cost an election, or restart a shard.
- A machine that is lost while any host is starved is waited for up to 12 s.
- Gaps of much more than 2 s are beyond the largest factor. The hosts then wait until they have their cores back.
