# Lockstep, and a budget for holding the clock

## The problems

A program lived in wall time, so its pairs decayed more at a higher speed, while it was told the fidelity at their opening. And a program that ignored its pairs and polled stopped the whole cluster for half a second a pair.

## Lockstep

Each line that a site sends gives the program the turn, and the site stands still until the program says `wait`. That command counts the lines that were heard, so one that crosses a new line is
simply stale. There is no list of which lines count.

**The order of measurements.** Two ends of a pair run side by side, and either can reach the qubit server first. The statistics do not depend on that, but the bits do. We first looked for a way to draw
the bits that needs no order. That would be a local hidden variable, so there is none. The server therefore names the other sites that share the state, and the measuring site waits until each has passed
its time, with ties going to the lower number. Waiting for the whole cluster through the census would have been less code, but its heartbeats are 0.1 s apart. So a site asks the one shard concerned.

**The start.** A pair's chances are keyed by its identity, which is a time. A program attaches at a time that depends on the speed, so it must begin with `sleep_until` to get the same pairs.

**When a Python program waits.** We thought of tracking each task that was given a result until it calls again. A task that awaits its children never does, and would hold the clock for good. So the program waits
when any of its calls does and the event loop has been quiet for twelve rounds.

## The budget

- *A share of wall time* would stop every lockstep program, since a busy one holds the clock for most of it. So the budget is a debt, which progress pays back.
- *A budget at each site* would let a neighbour with 15 sites hold 15 budgets in a row. So one machine's sites share each account in memory, where `status` reads it too.
- *Spending whatever has accrued* would give each pair a useless millisecond, and a program in debt would never use one again. So time is granted 50 ms at once.
- A lockstep connection that runs out is closed. Going on would give results that look reproducible and are not.
- Five seconds is when other clients begin to call a silent site dead.

A prompt program in lockstep still slows the cluster to its own pace. No design can both give it no simulated time and let the clock run.

With the method of [gateway-speed.md](gateway-speed.md) and 100 `keep` requests open, others got 869, 875 and 910 requests a second alone, and 918, 1,040 and 909 beside a neighbour that ignored its pairs and polled.
That was after two seconds' warming up, in which the neighbour spent its one second.
On a later build they got 1,500, 1,528 and 1,612 alone, and in turn 1,477, 1,504 and 1,239 beside it.

The budget does not help against a program in lockstep that computes for 80 ms between sleeps of 1 ms. Beside one, the others got nothing in 6 s. It looks just like an honest program
on a slow machine, so a stricter budget would end those too. That stays a known issue.
