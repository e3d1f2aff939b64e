# Ticks, and delays of 0

[Published values](published-values.md#swaps-that-fail-in-the-same-slot) replaces what this says of the order within one instant.

## The problem

The literature counts time in slots, and its messages take no time. We had neither. A delay had to be positive, and a link
tried again one delay and two clock errors after its last try. So no published waiting time could be set up. Two links of
0.01 ms with a success of 0.0001 gave 0.13 pairs a second, where 3/2p tries of 0.01 ms should give about 6.

## Ticks for timetables (b53afe0)

A node could round each load up when it comes to it. That puts a test on the hottest path, and the timetable would no longer
say when things happen. We round in the planner: the calendar's slot, each period and each first load are whole ticks. Chains
already start on the edges of slots, so the nodes' code did not change, and `continental` keeps its traces byte for byte.

Loads go to the nearest tick, since `auto` staggers them by fractions of a delay that are not worth a whole tick. Rounding
cannot keep `sequential` in turn, because three loads a tenth of a tick apart all land on one. So that order asks for the next
tick itself.

Requests per simulated second, under `calendar`, over one second with one seed:

| `attempt_ms` | 0 | 0.1 | 1 | 2 | 5 |
|---|---|---|---|---|---|
| `line8` | 779 | 778 | 794 | 782 | 696 |
| `crowd300` | 2,161 | 2,159 | 2,046 | 1,899 | 1,419 |

## Delays of 0 (b53afe0)

We could have read 0 as one microsecond. Slot counts would come out right, but a relay's news would still cross eight links in
eight steps, and the setting would be a small lie. The true thing turned out to be one line. The simulator already takes the
node with the earliest event, and a node's lookahead only has to be at least 1, so that it finishes the instant. Its horizon is a
multiple of the shortest delay, and so vanishes by itself. Real processes have no such order among themselves, so `run` refuses.

The work was in what had assumed that time passes. We ran the explorer's cases with some or all delays set to 0, and with ticks:

- A try that takes no time booked nothing in the calendar, and the number of chains that fill a route divided by that.
- The protocol's timers are multiples of the median delay. With zeros among slow links, or under a large clock error, they fell
  to their floor of 1 ms, and two of 120 cases were still running after 10 s of CPU. The median now leaves out zeros.
- Those timers must follow the ticks too, but what is allowed for a late message must not: the usual margin would be one whole
  tick, and every booking would miss its first. Leaving it at its floor made a case with ticks of 4 s run out of CPU time. It
  is now scaled by a sixteenth.
- The spacing of bookings allowed for rounding up to slots, which ticks had done already. A relay with two memories made 367
  pairs in 600 ticks, and now makes at least 590.

## Clock error and the period (cf4a185, 52e11e0)

A link's hardware is timed by its own signals, so the nodes' clocks need not slow its failed tries. But a try that works keeps
its memory until the herald, and by the node's clock that can come two clock errors late. At first a side that awaited a herald
missed all its ticks meanwhile. Pairs per simulated second, under `greedy`:

| Period | Delay and clock errors | Delay alone |
|---|---|---|
| Two links of 0.01 ms, success 0.0001 | 0.03 | 5.4 |
| `line8`, success 0.02, swaps 0.9 | 50 | 54 |
| `line8`, success 0.1 | 471 | 261 |

So cf4a185 shortened the period only while successes stayed four herald times apart. Once a side could await several ticks at
once, the rule became simpler: every link with a success below 0.4 has the period of its delay.

Skipping failed tries was not enough to make them cheap. With one success in eight million tries, 400 simulated seconds still
took 20 s, interpreted. The queue of pairs woke every half base timeout, 95,000 times for one pair. Its gaps now double while
nothing changes, and a test bounds the simulator's steps for each pair.
