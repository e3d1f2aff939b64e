# How 920 processes keep time

This design was replaced; see [taking turns](taking-turns.md).

## The problem

At the baseline, `run continental` held a speed of 0.26 on 32 cores. A simulated second cost 78 core-seconds, of which
the protocol itself, as `sim` showed, took about 15. Each node slept for half its shortest link's delay, which adds up to
1.27 million wake-ups a simulated second. And the machine was a third idle: any faster, and messages came late.

Figures are from short runs (3 to 4 simulated seconds) on 32 virtual cores, one each. The host's other tenants took
between 0 and 26% of the CPU, so differences under 10% mean little.

## First design: a rota (commit `7392b0d`, removed)

Two neighbours that wake at random must each wake within the link's delay. Two that wake *in turn* can each sleep for
the whole round trip. So we gave every node a period, a phase and a lag, found by simulated annealing.

- Annealing the periods too never became feasible: a node that shortened its period broke its other links, so none did.
  Starting from the longest periods that the round trips allow, and halving those that found no phase, worked.
- It gave 450,000 wake-ups, with 0.75 ms to spare on 95% of the links.

| Speed | Late | One-sided pairs | Per simulated s |
|---|---|---|---|
| 0.23 (auto) | 0.27% | 5 | 21,470 |
| 0.4 | 7.9% | 455 | 9,549 |
| 0.5 | 1.2% and 3.0% | 92 and 282 | 20,280 and 18,600 |
| 0.6 | 12% | 209 | 1,589 |

The machine was still 38% idle at 0.5. I had taken CPU for the limit, but it was jitter: the rota assumes that everyone
wakes on time. Worse, lateness fed itself. Late heralds made links look dead, sites searched for detours, and that made
them later. One such run took 190 s.

## Second design: promises (kept)

Every datagram says how far its sender has got, and a node goes no further than its neighbours' promises plus their
links' delays. This is conservative parallel simulation, with two changes. No node passes the clock, and none waits
longer than 0.15 s for a silent neighbour, so real kills and pauses still act as faults. The disk counts as one more
neighbour.

The price is datagrams that carry only a promise. Reading a neighbour's progress from shared memory would have cost
nothing, but nodes share nothing but messages, and it would not work between machines.

- The first try trailed the clock by 60 ms at *any* speed. I had let each slow link use all its slack to send fewer
  promises, which made every cycle in the network critical.
- A small model of the wake-ups alone, over 384 settings, had a flat optimum: 430,000 wake-ups and 1.4 million datagrams.
  The turn and gap formulas come from it. On the real machine slightly shorter turns did better.
- The first controller swung between 0.3 and 0.55. Lag is flat until the machine is full and then integrates, so it now
  climbs fast until lag appears, and from then on follows lag's growth with a small gain.

Result: no late message and no one-sided pair, at 90% CPU, even with a quarter of the CPU stolen. The rate per simulated
second is `sim`'s. The rota at 0.5 was as fast on a good run, but it missed both limits and could collapse.

A cluster that stays `up` does not use promises. Its outside clients live at the clock, and cannot use a pair in a node's
past.

## What else was tried

| Change | Result |
|---|---|
| Group commits every 4, 6 or 8 ms | 8,530, 9,180 and 9,140 per wall second: each 2 ms costs 2% of the simulated rate, and saves syncs. We took 6 |
| Let a slow sync take simulated time instead of waiting for it | The same speed, and 2% off `sim`. Not kept |
| Timer slack of 0.4 ms | CPU from 311 to 259 s, speed from 0.36 to 0.40. Kept where a core has over 8 nodes |
| Pin nodes to 8, 2 or 1 cores | 0.26 to 0.38, against 0.36, under heavy steal. No sign of a gain |
| `SCHED_OTHER` for `SCHED_BATCH` | 0.38 against 0.36 |
| A dense private heap for each node, with and without huge pages | 206 to 224 CPU seconds, against 217 to 225 |

The last three gained nothing. Then the model showed that our formulas trail the clock by 25 ms even with little jitter,
and that the limit on a full machine is the wait of the tightest loops for a core. So we tried the model's best settings,
and a higher priority for nodes with short turns. Eleven runs gave 0.35 to 0.58, and the unchanged settings gave both the
0.35 and the 0.58: the host drowned the comparison. We kept them, and stopped there.

Over the full job, in turn with the baseline: 10,207 to 10,609 a wall second, against 4,566 to 4,932.

## What is left

Of the busy time, half is in the kernel: sending 17%, receiving 6%, sleeping and waking 9%, syncing 5%. The other half is
Python objects on cold caches, with no function above 4%. Real time on 32 cores needs another factor of two. The
candidates are Unix sockets within a machine, and a set delay on replies, so that a promise could run ahead of the round
trip.
