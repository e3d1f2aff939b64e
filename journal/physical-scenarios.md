# Scenarios in which only the hardware limits the rate

**Problem.** The manual's recipe for rate against distance swept a generated chain. That has 1 ms of equipment on each hop, a skew of up to 3, a clock error and a disk time,
which describe a deployed network and appear in no paper's model. At 400 km and 0.2 dB/km, four hops gave 3.4 secret bits a second and eight gave 8.2. With `physical=true` they give 53 and 718.
Nothing on the plot said that the rest was our defaults, and `--hop-ms 0` was refused, so a user could not take the largest of them away.

**Choice.** One option, which writes ordinary keys into the scenario. The folder shows all that it did, and no later command knows of it.
Changing the defaults would have changed every generated scenario.

## How many clients fill a route

These are pairs a second, on chains with the default memories.

| Clients × pairs a request | 1 hop of 10 km | 4 of 100 km | 8 of 50 km, with loss |
|---|---|---|---|
| 128 × 1, as sweeps had | 410,000 | 7,970 | 1,884 |
| 512 × 1 | 533,000 | 8,375 | 1,885 |
| 16 × 16 | 514,000 | 6,595 | 1,879 |
| 64 × 16 | 533,000 | 7,755 | 1,879 |
| 8 × 128 | 526,000 | 6,800 | 1,879 |
| 64 × 16, `keep` | 281,000 | 6,395 | 1,879 |

The first guess was a few clients with large requests, since that should be cheaper to simulate. It was not: 8.1 s against 8.2 for the same pairs. It also gave less, and on a slow route no request would end in the window.
So each client asks for one pair. `keep` pairs hold the sites' memories for a confirm, which no model of a key rate has, so they are `measure` pairs.

A fixed number cannot serve both one memory and a thousand. A memory makes at most one pair in a link's delay, and a request is open for a few crossings of the route. That gives 4 × (hops + 1) clients for each memory.
The count leaves out the links' success on purpose: a later `--set` of the loss must not empty the route, and a sweep over distance should have the same demand at every point.

On 40 drawn chains of 1 to 16 hops, with 1 to 32 memories a side and chances from 0.1 to 1, the best of a quarter, a half and four times as many clients never gave 5% more.
Half as many fell short on one chain, by 39%, and a quarter on ten, so the count has little to spare where links never fail.
On the default grid, a quarter as many gave 23,300 pairs a second, the count itself 21,900 and three times as many 20,700. Those are 2 s after a warm-up of 1 s.
With a warm-up of 150 ms the same runs gave 13,500, 15,100 and 19,300, which at first looked like too few clients. A mesh needs its queues to settle.

**The deadline** is 1,000 s. On a route of one pair a second, deadlines of 10, 100 and 1,000 s gave the same rate within its noise, but 3,780, 283 and no refusals. The drain cost no CPU time to speak of.

## The bound

The repeaterless bound is in bits for each mode, and a run's rate in bits a second, so one of them has to be converted by a count of modes.
We count what the route's busiest link could send, and not what the run sent. That is the largest count that anybody could ask for, so a point above the line beats the bound by any count.
The slowest link's count would flatter a route whose other links send more. The run's own tries would leave out the time for which memories wait, which is what a repeater pays.

In bits a second, each number of hops has its own line, since shorter links try more often. That made a crowded picture, so the table also has the key for each mode, where one line serves all.

## What it costs

| Network | To write it | Clients | To simulate it |
|---|---|---|---|
| The default chain | 0.7 CPU s, mostly imports | 320 | 5 CPU s for its 3 s, with 25,000 pairs |
| SURFnet, with ten sites | 0.9 | 3,567 | 9 CPU s for 0.2 s, with 24,000 pairs |
| `continental` | 0.8 | 65,797 | 82 CPU s for 0.1 s and the drain, with 89,000 pairs |
| `continental --scale 10` | 4.5, against 4.3 without the option | 692,527 | not run |

These are of a build with -O1 on a busy machine.

## Twice as many clients

Once the planner chose by rehearsal, 32 clients on three sure links with two memories a side got 3,352 pairs a second, and 64 got 3,984. With 32, the clients' own time and the
nodes' time were about equal, and the planner's model put circuits at 335 µs a pair against 324 for timetables. Runs gave 253 and 298. A sharper maximum in that model would only have made it a tie.
So a route now gets 8 × (hops + 1) clients for each memory. The figures above are of half as many.
