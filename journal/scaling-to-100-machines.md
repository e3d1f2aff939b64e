# Scaling to 100 machines

We wanted four machines to run `continental` 2.5 times as fast as 2da377c, and a network that grows with the machines to
deliver 3.2 times as much on 16 as on 4, and 7 times on 40. The first was met, and the others were missed. The machines are
those of [the bridge's entry](the-bridge.md).

## Four machines

These are whole runs of `swapchain host continental`, in turn on the same machines. None had a violation.

| Code | Delivered per wall second | Per simulated second |
|---|---|---|
| 645ca2f | 12,852; 12,587; 12,603 | 25,750, as under `sim` |
| 2da377c | 2,975; 2,120; 2,855 | 21,012 to 21,050 |

That is 4.3, 5.9 and 4.4 times as much.

## A network that grows

The network was `continental`'s generator at a scale of a quarter of the machines, for 5 simulated seconds. The code was
dc1e4cb's changes on 1087191. Smaller groups ran side by side on the same machines, between the large runs. Every run is counted.
Each was audited clean, and delivered exactly what `sim` does in a simulated second.

| Machines | Runs | Per simulated second | Per wall second: mean and range | Times four | Speed | The model's |
|---|---|---|---|---|---|---|
| 4 | 100 | 25,728 | 12,017 (8,699 to 15,264) | | 0.47 | 0.48 |
| 8 | 15 | 50,400 | 20,334 (17,039 to 24,273) | 1.7 | 0.40 | 0.41 |
| 16 | 16 | 98,383 | 36,358 (28,375 to 45,023) | 3.0 | 0.37 | 0.35 |
| 40 | 7 | 231,950 | 72,257 (29,604 to 87,074) | 6.0 | 0.31 | 0.30 |
| 100 | 3 | 588,544 | 146,787 (132,346 to 159,060) | 12.2 | 0.25 | 0.26 |

The other six runs on 40 machines gave 73,327 or more, for a mean of 6.6 times. The larger networks deliver a little
less for their size, so at equal speed the ratios would be 3.8, 9.0 and 22.9. On 100 machines the 23,000 nodes were up in
about 30 s, and the audit took about 23 s. In the window of 3 simulated seconds, 1.6% to 3.6% of the clients of the three
largest networks got nothing, which is the protocol's doing and not the machines'.

## The model

The slowest machine sets the pace. Suppose that each machine's work, divided by its speed at that moment, is log-normal.
Then N machines have a speed of *s* exp(−σ *m*), where *m* is the expected maximum of N standard normal numbers: 1.03, 1.42,
1.77, 2.16 and 2.51 for the five sizes.

Fitted to the first 54 runs, on up to 40 machines, σ was 0.27, and the model predicted 180,000 a wall second for 100. We
then measured 146,787, so it was 23% too high. Those first runs had not yet met a very slow machine. Fitted to all, *s* is 0.73
and σ is 0.41, and every size is within 5%. That is a fit and not a prediction. It says that 1,000 such machines would still hold 0.19.

## The bottleneck

On 40 machines, the busiest had 5% to 20% of one core idle, and lost a tenth of a core to other tenants. Most of the rest had half a
core or more idle, besides their spinning. A machine's speed changes within seconds, and the placement is made once. One longer run held
0.15 for a minute and then doubled its speed. The round trip does not seem to be the limit: sending more often made that run slower.
Not all of σ is the machines', though. From 4 to 40, a machine's neighbours go from 2.5 to 5 and its cut links from 52 to 98, and we did
not separate the cost of that.

We made three tries. Each raised the speed, but the ratio for 16 machines stayed near 3:

- A [placement](placement.md) that gives slow machines much less.
- [Fewer syncs](the-bridge.md#the-syncs-were-the-cost-not-the-round-trip), which take a fixed share of a slow machine.
- [Bounds that are passed on sooner](the-bridge.md#how-much-to-hold-back), so that a short stall spreads less.

What is left is to move relays between machines during a run. They have no disk, but their traces and their state would have to follow.
