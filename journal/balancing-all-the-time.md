# Balancing all the time

**Problem.** [The earlier rule](moving-nodes.md#the-rule-that-did-harm) needed 20 s to relieve one machine, and did nothing above 60%. So it never mended the first placement either. That goes by
0.3 s of made-up work, which once gave four equal hosts 69, 64, 68 and 29 nodes.

## When to move

The last section has what became of this rule.

The signal is as before: the square of the share of time for which a machine's cores had work. It is now read each second. The last three stretches are compared, for eight lengths from 2 to 50 s.
A machine gets a new share if it stands out by four times the machines' mean change from one stretch to the next. The new shares must have saved 8% in each of the three, and repay a move within ten more.

`benchmarks/balancing.py` plays a rule against made-up machines. These are its figures for eight, as work done against never moving.

| The machines' speeds | The earlier rule | Fit to one stretch, and test on two | Stand out from the noise | And each move of late triples the price (chosen) |
|---|---|---|---|---|
| Wander by a quarter within 2 s | 1.00 | 0.98 | 1.00 | 1.00 |
| Within 10 s | 0.99 | 0.90 | 0.88 | 0.92 |
| Within 60 s | 1.00 | 0.97 | 0.97 | 0.97 |
| Differ by a quarter for good | 1.05 | 1.20 | 1.17 | 1.18 |
| By a tenth | 1.00 | 1.05 | 1.04 | 1.04 |
| One is halved | 1.42 | 1.38 | 1.42 | 1.42 |

So it is a trade. No rule can answer a halved machine within seconds and also sit out a slow spell of ten. The rule asks for no move in any of the 16 runs that we recorded on eight undisturbed real machines, but those lasted only 8 to 54 s.

We first judged the noise by logarithms. Machines that mostly wait have tiny needs, whose logarithms jump about, so the slower a machine was, the longer it stayed hidden.

## What a move costs

That, and not the rule, was the limit. These are the wall seconds on four real machines with `continental`, after a busy program had started on each core of one.

| Step | s | Change |
|---|---|---|
| Noticing | 6.5 | |
| The checkpoint | 1.6 | One that is being copied already is used. |
| Packing and copying it | 6.5 | The nodes stand still meanwhile. We had thought that running on costs nothing, but it takes the cores. NumPy adds up the traces' pages, where Python had held the host's lock. |
| Starting again | 4.1 | The ledgers are cut back side by side. |
| A second move, since half of the work was no quicker | 15.8 | A machine whose nodes get under 55% of the time that they want rests at once. It was 24 to 44% beside the busy programs, and mostly over 85% elsewhere. |

The speed had been 1.08, and was 0.93 on the other three machines, which is 98% of the ideal. But it took 35 s to get there. With twice the network, one move alone took 26 s.

## The result

We wanted 80% of the ideal within 20 s. With those changes, that was met in one of five tries on groups of four real machines.

| Network | Noticed after, s | Stopped for, s | Of the ideal, from 20 to 45 s | Once it had settled |
|---|---|---|---|---|
| `continental` | 7.5 | 9.4 | 98% | |
| `continental` | 16.3 | 5.1 | 67% | About 95% |
| Twice the size | 8.6 | 18.3 | 47% | About 70% |
| Twice the size | 7.4 | 16.9 | 63% | About 80% |
| Twice the size | 42 | | 57% | |

A sixth group had rested that machine before the programs began, since it was slow by itself, and then ran at about 1.0. Four hosts on one machine of 32 cores, in `benchmarks/slow_host.py` with twice the network,
did no better. Beside busy programs they made no move, and had 83%, 61% and 66%. With slowed cores they had 55%, and twice a move was still under way after 30 s.

**The limit is the slowest machine.** It must save all its nodes, pack their traces and take in two other machines' copies before it may rest. That was 12 of the 18.3 s. Moving also lost once:
on 32 machines a move stopped the run for 10 s, and the speed went only from 0.23 to 0.25.

Handing nodes over while the others run would make small steps cheap. We did not build it. Every link's end, a site's place in the write log and the live audit's state would have to change machines at one simulated instant.
So a step is as small as 8%, but each still stops the run for some seconds.

## Patience again

To let that rule pass, its tests had been loosened. It moved nodes for a slow spell of 16 s, for spells of 12 s that went round the machines, and for a machine that was 18% busier for a few seconds.
But a move stops the run for 5 to 18 s, and the aim for which the rule had been made quick was met once in five. So the earlier cases are back as they were.

A machine must now stand out in each of five stretches. They are of 4 s if it manages under 60% of its share, and otherwise of 50 s. Each move of late doubles them.
These are from `benchmarks/balancing.py`, for eight machines.

| The machines' speeds | 5 minutes, moves of 5 s: quick | Patient (chosen) | 20 minutes, moves of 10 s: quick | Patient |
|---|---|---|---|---|
| Wander within 10 s | 0.92 | 0.99 | 0.96 | 0.97 |
| Within 60 s | 0.97 | 1.00 | 0.94 | 0.96 |
| Differ by a quarter for good | 1.18 | 1.06 | 1.22 | 1.15 |
| By a tenth | 1.04 | 1.00 | 1.05 | 1.04 |
| One is halved | 1.42 | 1.42 | 1.51 | 1.52 |

So it does less harm on shared machines, and gains less in short runs on unequal ones. A halved machine is relieved after 19 s and not 6, so a run cannot settle within 20 s.
