# What six machines lose

Six machines of 8 cores kept 42 to 68% of their summed rates on `generate continental --scale 6`, and we wanted 80%. Four hosts on one machine keep 88%.
But those share their processor's speed and their stalls, and have no round trip. So these questions took real machines.

1. With six: which part of the loss is the slowest machine's, and which comes from the round trip, the helper processes and the checkpoints? Does the made-up work predict a machine's rate?
2. With the same six, in three zones: does a real power cut lose anything that a client was told? The answer is [with the zones](zones.md#on-real-machines).
3. With 32, last: what do they deliver on a network that fills their cores? Does a power cut of two change a figure, and for how long does it stop the run? That has [its own entry](thirty-two-machines.md).

They were shared virtual machines with AMD EPYC cores, and a round trip of 3 ms through tunnels on those cores. *Alone* means `--scale 1` on each of them at once, just before or after. Every run was audited, with no violation.

## The trace

A thread in each shard noted a hundred times a second how far its nodes had got and how many were awake, and every two seconds each process's CPU time. This is one run of 667fe275, for 6 simulated seconds.

| | Requests a wall second | Of the sum |
|---|---|---|
| The sum alone, as the mean of two | 87,200 | 100% |
| The large network delivers 0.905 as much for each node | 78,900 | 90% |
| The bridge, the tunnels and the host take about half a core of 7.2 (an estimate) | 73,400 | 84% |
| The machine with the most work for its speed sets the pace: the first 16 s | 54,500 | 62% |
| A checkpoint holds all for 5 s, and then it is copied and the traces are audited: the whole window | 43,500 | 50% |

**One machine has no time to spare, and the others wait for it.** That was so in each of the seven runs that we looked at. It had work for every core 93 to 100% of the time, with 60 to 150 nodes awake, while the others had work for 56 to 92%.
We had suspected that a border's nodes starve behind a queue of inner ones. But then the busiest machine would idle too, and it does not. Nor is it the planned load: by the CPU time of each node on one machine, the six parts were within 5% of their plans.
For 32 parts that would be 11%.

**Which machine that is, and how slow, is mostly up to other tenants.** Alone, the six held speeds from 0.11 to 0.39. One of them went from 0.22 to 0.34 and back to 0.19 within six minutes. The logarithm of a speed varies by 0.23 in all,
and by 0.13 to 0.14 from run to run on one machine. In five of the six runs without a checkpoint, the hypervisor took 1 to 3.5 of the busiest machine's 8 cores.

**The roofline.** The slowest of six such machines is on average 1.27 × 0.135 below their mean, in logarithms. So shares that knew each machine's lasting speed exactly would keep 84% of the third row, which is **71%**.
With no wandering at all it would be 84%. So on these machines, 80% takes moving nodes within seconds while the others run, and a move [stops the run](thirty-two-machines.md) for over ten.

## The first shares

The old made-up work made system calls and read 256 bytes that stayed in the cache, and a machine's share went by the power 1.5 of its speed at that. In the first run it gave 1,129 nodes to a machine that was quick at it, and no quicker than others at running nodes.

So we ran several kinds, each followed at once by a run alone, 35 times on the six machines. Each cell is the standard deviation of the logarithm of the real speed, divided by the predicted one.

| Made-up work | Best power | With that | With 1.5 |
|---|---|---|---|
| None: equal shares | | 0.23 | |
| The old, for 0.3 s | 0.55 | 0.19 | **0.30** |
| The old, for 1 s | 0.93 | 0.16 | 0.19 |
| 32 processes a core, each with 250 scattered reads a round | 0.55 | 0.17 | |
| 100 a core | 0.48 | 0.15 | |
| Two a core, each following pointers through 2 MiB (chosen) | 0.56 | 0.11 | |
| Sixteen of those | 0.75 | 0.14 | |

The rule that we had was thus worse than not measuring. Most of that came from one sample, in which a stall had cut the measured speed to a third. [The first comparison](placement.md#measuring-a-machine) had looked for the kind with the widest spread, and never at how well it predicts.

The work now follows pointers, and its speed is the median of seven slices of 50 ms. We took a power of 0.75, since the stalls that the median leaves out had pulled the fit down. [Thirty-two machines](thirty-two-machines.md#quick-moments) later split that in two.
A second series of 29 runs, on four of the machines, was less kind: 0.156 for the new work and 0.173 for the old, each with its best power, against 0.184 for equal shares. Measuring three times as long, or through 8 MiB, gained nothing.

| In turn, with no checkpoint | Requests a wall second | Of the sum alone |
|---|---|---|
| The old shares | 49,203; 41,014; 32,165 | 58%, 48%, 38% |
| The new | 38,757; 41,284; 56,132 | 46%, 48%, 66% |

Three pairs cannot tell these apart. We keep the new rule for the regression's sake.

## Measured again

At 51c29fc2, five groups of six other machines ran side by side, with default options. The network's 3 simulated seconds ended before any checkpoint. The sum alone is the mean of a run before and one after.

| Requests a wall second | 42,134 | 54,385 | 54,244 | 57,567 | 54,265 |
|---|---|---|---|---|---|
| Of the sum alone | 58% | 71% | 69% | 73% | 70% |

Four of the five are at the roofline of 71%, and **80% was missed**. The old shares had given 38 to 58% with no checkpoint, but on other machines and with older code, so that is no comparison in turn.

## What gained nothing clear

**A move at the first checkpoint.** We played one against made-up machines like these, with `draw_slowness` of `benchmarks/balancing.py`: six that wander by 0.14 within 20 s, a move of 15 s, and shares fitted exactly to the first 20 s.
Each cell is the work done against never moving, for that and for [the present rule](balancing-all-the-time.md#patience-again), over 40 draws.

| Lasting error of the first shares | Two minutes | Five | Twenty |
|---|---|---|---|
| 0.1, about what is left now | 0.88, 1.00 | 0.95, 1.00 | 0.99, 1.01 |
| 0.2 | 0.98, 1.00 | 1.06, 1.03 | 1.12, 1.08 |

Twenty seconds say no more of a machine than the made-up work does. So it was not built.

**Cores that spin for longer, and fewer packets.** A virtual core that has halted must wait for its hypervisor to run again. One run changed two settings every 0.7 s, on all machines at once. The standard error of a cell is 3%.

| Speed | Packets as they are | A packet once the least bound has risen three times as far |
|---|---|---|
| An idle core spins for up to 2 ms | 0.166 | 0.164 |
| For 30 ms | 0.171 | 0.173 |

The longer spin cut the time that the hypervisor took by a quarter. Its 4% is too near the noise to pay for with busy cores on every machine that waits.
