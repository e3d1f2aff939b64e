# Three eigenvalues, and one number for storage

## The problem

Every pair was a Werner state, and every memory had one coherence time. So a lease carried the sum of its halves' storage times, and
every limit on fidelity was a limit on that sum: a relay's leeway, a lease's expiry, a segment's last use. The formula stood in about 20 files.

Real memories dephase far sooner than they relax, and real networks mix devices. With T1 and T2 by node, a pair's loss has two parts,
the sums of t / T1 and of t / T2, and the set of allowed times is bounded by a curve.

## What a lease carries

Two ends store a pair of Werner value 0.95 for 20 ms each, and their relay stores its halves for 4 ms together. Each cell is the fidelity that a client would be told.

| Option | All have T2 = 100 ms | T1 = 1 s; T2 = 500 ms at the ends and 20 ms at the relay | The ends have T2 = 100 ms; the relay depolarises in 1 s |
|---|---|---|---|
| The truth, or two numbers in each message | 0.7934 | 0.8363 | 0.8037 |
| Plain times, at the route's worst T1 and T2 | 0.7934 | 0.5299 | 0.7832 |
| Weighed by the larger of a node's two rates, each relative to the worst | 0.7934 | 0.5299 | 0.7832 |
| Weighed by the rate at which the fidelity starts to fall, with one exponential | 0.7814 | 0.8326 | 0.7935 |
| The same weights, with the route's most even ratio of T1 to T2 (chosen) | 0.7934 | 0.8335 | 0.7935 |

The second weighing was the first idea. It fails in the most likely scenario, where only the column `t2_ms` varies: all nodes then share the worst T1, so all weigh 1.

The chosen bound fixes the weighted mean of the two exponents, and so leaves them a line segment, whose ends are the route's least and greatest
ratio. The fidelity is convex along it, and least where the exponents are nearest each other. So the bound never overstates, is right to
first order, and is exact if the ratio is the same everywhere. That covers `coherence_ms` by node, and any network of one device.

Two numbers would be exact, and were not built. They would lengthen four messages on the busiest path, and each limit would still need one number to divide among the nodes.

Weights are relative to the worst memory of the route, not of the network. Storage is a whole number of microseconds, rounded up at each node, so one
very poor memory elsewhere would otherwise cost every route a microsecond of its own at each swap.

## A bug that the explorer found

A lease that rides a herald has no fields. The relay rebuilds it from its own load time, and did so without the end's weight.
With nodes that differ, 14 of the first 300 cases failed: 13 claimed too much, and one claimed more than 1. No search for the word `stored` had
shown that line, because it passes the value by position. The same 300 seeds pass now.

## The devices

A half's error is drawn as before, with exp(-t / T1) as the chance to be left alone. That gives X and Y errors their twirled chances. Only if
T1 and T2 differ does one more draw share the rest between a Z error and none. Depolarising and then dephasing would be simpler, but cannot give a T2 above T1.

So default hardware draws what it drew. Before (a74d5a0) and after (6e4f2f5), the traces are the same to the byte for 700 ms of `continental`, and for 3 s of
`line8` with `swap_success = 0.5`, which runs circuits.

The same traces still cost more. Under Cachegrind, 3 s of `uniform20` took 12.11 and then 12.59 billion instructions, in a build at `-O1` and without the audit. Most of the rise was in
timing timetables, which looked up each node's values in lists. The links now hold those values, and a timing makes one pass over them. On a later
base (0723933) that took the count from 12.50 to 11.94 billion, again with the same traces for 400 ms of `continental`.

## The auditor's rows

A pair's error rates in X and Z are stored as their difference from a Werner pair's. That is exactly 0 for default hardware, so the columns compress to
nothing, and the rows that an older audit has shelved are read by adding zeros.

## Times by node

`fade_ms` is planned for each half, because the usual case is long-lived ends and short-lived relays, which a route's shortest lifetime would refuse.
`clock_error_ms` and `attempt_ms` by node or link are simulated exactly, but planned with the network's worst clock and the common multiple of
its ticks. Both appear in most of the protocol's timers, and finer bounds were not tried.
