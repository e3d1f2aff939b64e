# Second routes for a pair's last messages

## The problem

A pair opens at one end only when its last message is lost. No protocol can rule that out, but it can be made rarer,
and we agreed beforehand to pay up to 15% of throughput for that. The paper design priced a second, disjoint route in
memory time: a mean hold of 37 ms instead of 26. That price turned out not to exist. A lease already runs to the fade
bound while the pair opens at the on-time arrival, so a late copy needs no longer booking. What it costs is messages,
and the main job is bound by CPU.

All figures are from 3 s of `continental` in `sim`, with seed 1 and one run each (`benchmarks/second_route.py`).
"Crashes" is 200 relays, one every 10 ms, each down for 200 ms. The scheduler was being tuned at the same time, so
message counts compare only within a table. Counts of one-sided pairs move by 10 to 20% from run to run.

## First, what costs no message

I expected `leased` pairs to be the problem. Counting by grade showed the opposite: 168 leased and 979 `confirmed`
one-sided pairs in 200 crashes (11a6a79). There were two causes.

- An end that lost its commit got it from the other end's confirm, and opened. Its own confirm then left one crossing
  late, too late for the other end.
- A confirm takes the quickest path, which may cross a dead relay that the chain does not. Chains kept succeeding, and
  each opened at one end. A detour could then be too slow for the timetable, for as long as the relay stayed dead.

Now an end does not open if its own confirm cannot be in time. An end that misses a confirm checks the way back, and a
planner drops timetables that a detour has made too slow (e130653). That gave 184 and 376: half as many, for nothing.

## The options

| Design | Leased | Confirmed | At 0.1% loss | Message-hops per request, no faults |
|---|---|---|---|---|
| No second copy | 205 | 351 | 563 | 79.9 |
| The gate's commit by a disjoint path, for leased pairs | 159 | 355 | 490 | 82.0 |
| That, and confirms by a disjoint path (dbf9145) | 122 | 262 | 293 | 86.7 |
| That, or along the chain if no disjoint path is in time (7b1c994) | 126 | 118 | 201 | 88.0 |
| One confirm only, along the chain whenever that is in time | 194 | 236 | 845 | 78.4 |

The fourth row surprised me. The chain's route often shares relays with the quickest path, so it looked like a poor
second route. But a disjoint path often does not fit the slack, and the chain's route has just been seen to work.

The last row was meant to get that gain with no extra message. It made 242 pairs one-sided with no fault at all. The
likely cause is that the only confirm then arrives at the very edge of the lease, where two clocks disagree. It was a
two-line patch to `Failover.confirm_paths`, and was not kept.

Two cheaper ideas were ruled out on paper. If each end of a leased pair told the other, the word would come a whole
crossing after the opening time; where that fits, the pair is `confirmed` already. Asking only when a message is overdue
costs nothing without faults, but takes two crossings where a copy takes a fraction of one.

## The choice

`always`, the fourth row, is the default. On the final code it takes one-sided pairs from 2.95 to 1.40 per relay crash,
and from 610 to 200 under loss. Requests per simulated second do not change. It costs 11% more message-hops and 4% more
CPU in `sim`. Under `run`, one later run without it gave 11,455 a wall second against 10,441: 9%. All are within the
15%. During the crashes it cost 19% more CPU, probably because each new detour means new searches for second routes.

Timing the three choices in separate processes gave CPU costs from -2% to +30% on a shared machine. Running them as
threads of one process, so that they take turns, gave +4% here, and +5% for the third row with seed 2.

What is left is mostly pairs with no slack: a leased pair is leased because its route is long.

## They were never planned again

Each route found its second routes on first use and kept them for ever. They were not replaced when one of their relays died,
nor restored when a relay that they had avoided came back. Checking them whenever the set of blocked links changes was not
enough, because the planner rarely learnt of the death: a second commit started at the gate, a relay, so nobody was told when it
met a dead link, and nothing cast doubt on a link that only second commits crossed.

Since 7448795 a second commit's route is written from the planner on, so the usual report of a blocked link goes back to it. An
end that opened a pair and never got the second copy sends a probe out to its gate and back by the second route. A periodic
probe would have cost messages on a healthy network; this costs none. Our first version probed only from the far end, since the
planner's own row is made before its second routes are found. The test with a dead relay on each side in turn caught that.

Most pairs have since stopped needing a second confirm: see [falling back](falling-back.md). A confirm's second path is chosen again whenever a link is blocked or mended, as before. A dead relay that only second confirms cross is
still not noticed, because the receiver cannot know whether a second copy was due.

## In detail, as documented at 93af058

A second confirm or query takes a route that shares no relay with the first, or else the chain's own. A second commit takes the
safest route that is in time. If none can avoid all the relays of the first, it goes round those nearest the
receiver, which have the longest in which to lose the message. For a `confirmed` pair the other end's confirm is a copy of the
commit already, so a second commit is sent only to go round the relays that both would pass.

Second routes are found again when a link on them is reported down, or a link that they avoided works again. An end that misses
a second commit has its route probed.

From `python benchmarks/second_route.py`: 3 s of `continental` in `sim`, seed 1, one run each. The crashes are 200
relays, one every 10 ms, each down for 200 ms.

| `second_route` | One-sided pairs per relay crash | One-sided pairs at 0.1% loss, with no link repair | Without faults: requests per simulated second | Message-hops per request |
|---|---|---|---|---|
| `never` | 1.46 | 198 | 25,795 | 67.4 |
| `leased` | 0.49 | 47 | 25,852 | 76.2 |
| `always` | 0.51 | 38 | 25,852 | 76.6 |

`python benchmarks/relay_crashes.py` sorts those pairs by cause. Nine in ten are on routes that use up a memory's life, and so leave
a copy little time.

A query needs a round trip between the ends, so it helps where the window is long for the route. These are the one-sided pairs
for 30,000 delivered over four hops of 1 ms at 1% loss with no link repair, in `sim`. `python benchmarks/one_sided.py` prints them.

| `fade_ms` | Scheduler | `leased` | Strict | `measure` |
|---|---|---|---|---|
| 1,000 | `calendar` or `greedy` | 0 | 0 | 0 |
| 50 | `calendar` | 0 | 0 | 0 |
| 50 | `greedy`, whose chains may finish just before the window closes | 23 | 60 | 0 |
