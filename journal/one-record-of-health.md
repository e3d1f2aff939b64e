# One record of each machine's health, and one rule for choosing machines

This builds on [`up` on the council](up-on-the-council.md) and on [starved hosts](starved-hosts.md).

**Problem.** A machine of five was cut off for 1.4 s in every 2. Its sites gave no pair in 40 s, and its host ended its nodes 20 times. Each time its right to serve ran out, and each time it was back before a takeover, so the leader gave it its shard again.
Nothing remembered the earlier silences. The map had three lists of what was wrong with machines, five callers each subtracted their own mix of those, and five rules chose machines.

## Decision

| Part | Does |
|---|---|
| `cluster/council/progress.py` | The leader records each host's silences, measured against the other hosts. The record lasts for its term. |
| `cluster/decisions/health.py` | Has every verdict on a machine under `up`: there or lost, a bad disk, cut off, flapping. |
| `cluster/health.py` | The verdicts in the map. `Map.fit` is what takeovers, handovers, owners and `status` read. |
| `cluster/choosing.py` | Fills a group: the voters, a shard's holders, a parcel's holders or a shard's heirs. |

A machine is flapping if its reports were overdue for `--take-over-after` seconds in all, within twenty times as long. One silence counts for a third at most, so a machine that was simply away for an hour is fit as soon as it is back.
It is judged only if most machines have less than half as much against them. Its probation starts at 15 s and doubles.
We first let a probation always run its course. Of three machines, the loss of a second then stopped all writes for up to eight minutes, so it now ends if fewer than two machines are fit.

| Option | Why not |
|---|---|
| Count the starts of a shard that never came to serve | It misses a machine that serves for a moment between cuts, one whose cuts are too short to end its right, and a spare, which would go on being a holder. Weighed on paper. |
| Count each silence whole, and not only the overdue part | Five stalls of 0.6 s in a minute would cost a busy machine its nodes. Weighed on paper. |
| Keep the silences in the map | Leaders' clocks differ, and every silence would be a decision. A new leader starts afresh instead, which costs one silence when the flapping machine led. |
| A leader that hears nobody resigns | If the switch flaps, the lead would go round for ever. The leader blames itself instead, and gives up its nodes once. |
| Go by when reports arrive | Built first. A host that could send but not hear was never found at 1.2 s in every 2, and after 28 s at 1.4. Reports now count only while they echo a recent answer, which gives 29 and 16 s. |
| Deny a flapping machine its vote | With no other machine to seat, the council would shrink and grow at each cut. It keeps its seat unless a fit machine can have it, or it has been silent for a minute. |

## What it gains

With five real hosts and cuts of 1.4 s in every 2, the longest time without a pair fell from the whole 40 s to 9.8 s, in one run each on four busy cores.
In the council's simulator, five hosts moved the machine's nodes after so many seconds. Before, they moved only in the last row.

| Cut off, s | Then reachable, s | The leader flaps | Another flaps |
|---|---|---|---|
| 0.3 | 0.3 | 23 | 60 |
| 0.5 | 2 | 33 | never, in 90 s |
| 0.6 | 0.4 | 13 | 18 |
| 0.9 | 0.3 | 9.6 | 8.3 |
| 1.2 | 0.8 | 9.4 | 9.4 |
| 1.4 | 0.6 | 9.4 | 7.4 |
| 1.6 | 6 | 24 | 17 |
| 2 | 2 | 14 | 9.6 |
| 2 | 15 | 52 | 36 |
| 4 | 4 | 3.2, and it is no holder after 18 | 3.0, and 18 |

Cuts of under 1.2 s end no right to serve, so the sites answer between them. The simulator drops messages, whereas TCP delays them and backs off, so a real cut is a longer silence.
With all hosts starved, or all but the leader, no machine was marked in 60 schedules.

## Choosing

`choose` takes the map, the size of the group, the candidates, the group so far and the caller's cost. It prefers fit machines, then cheap ones, then the lines after the group's first member.
Zones would be one more term, between fitness and cost: how many of the group already share the candidate's zone. One choice has changed. A new voter is now sought from the first voter's line on, and not from the top of the file.

## What is left

- The sensors still have their own timeouts: an owner's patience with a holder, the watch on wires, the bridge's, and those on disks. Each sees something that the leader cannot. Only their verdicts are in one place. An owner also still replaces a silent holder by itself after a second, since writes cannot wait for a verdict.
- [Slow machines](slow-machines.md) were added later, as more fields of `Health`.
- A wire that flaps between two machines, neither of which leads, is not seen. It costs time, and restarts nothing.
- A `run` keeps its own probation, which counts the times that a machine was left behind.
- The code did not shrink. The record and its verdicts are new, and the five rules were one to four lines each.
