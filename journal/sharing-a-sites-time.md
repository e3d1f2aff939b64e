# A site's work for clients is its owner's debt, which simulated time pays off

**Problem.** Simulated time stands still for the whole cluster while a site carries out a command. The budgets counted only the time for which a site *waited* for a program, or planned.
A team with 64 programs that ran circuits on 16 qubits made another team's request for ten pairs take 6 wall seconds, for 0.02 alone. Any flood of cheap commands can do the like.

## Options

| Option | Verdict |
|---|---|
| Cut each turn short | Needed, but not enough. The site's next turn comes one window later, which is about a simulated millisecond. Turns of 0.25 s would leave a speed of 0.004, by reckoning. |
| Give each owner a part of wall time | Not built. It would slow a lone client that is the only reason for the cluster to run, and that harms nobody. |
| Refuse commands past a budget | Not built. Programs that work today would fail, and a refused flood is still a flood. |
| **Let commands wait until simulated time has passed** | Chosen. The harm is wall seconds for each simulated second, so that is what is limited. The request above then took 0.53 s. |

## The numbers

They are reckoned, and only the outcome was measured.

- **4 CPU seconds for each simulated second.** At `--speed 1` a busy owner keeps four fifths of its throughput, and the cluster a fifth of its speed. A request of 200 ms then takes a wall second.
- **A fifth of wall time** keeps commands moving where simulated time is slow, or waits for something else.
- **Half a second may be owed**, so no burst of ordinary commands is ever paused. With one command of 256 gates on top, a bystander waits under a second.
- **A used pair earns 0.1 s**, as in [the budget for holding the clock](holding-the-clock.md). Otherwise a program that computes much for each pair would be paused while its next pairs close.
- The owners that are paused share one allowance, since the cluster's owner can make up any number of applications.

CPU time is counted, and not wall time, so a starved machine or the start of the qubit server pauses nobody. The qubit server reports its own time. All sites share it, so a long call counts once for each site that has lately made one.

A paused connection still has its pings answered, or its client would reconnect and lose its qubits. It can also use its open pairs.
Time cannot pass while a program in lockstep has the turn, so that is never paused. A team's circuits and plans count towards its 5 seconds instead. Those of the cluster's owner do not: it may want a long computation at one instant, with results that do not depend on the machine.
At first such work was debt all the same. An outside check found that the application's next program then waited for 32 s after 20 s of circuits, so now it leaves none.

## What it costs

Twenty asyncio programs each asked for 400 single pairs in turn, and measured them. Old and new ran alternately on four cores, at a load of 200 on 32. The new code has all of this release's fixes of the gateway.

| CPU microseconds for a request | Old | New |
|---|---|---|
| The busiest process of the cluster | 315, 266, 256 | 321, 281, 266 |
| The client | 186, 163, 158 | 200, 177, 165 |

## At the limits

A bystander asked for ten pairs again and again between two other sites, at `--speed 1`, which takes 0.06 s alone. The machine's load was 65 to 250.

| At one site | The bystander's longest wait, in wall seconds |
|---|---|
| 16 connections that flood it with malformed lines; pings; `ask`s; `receive`s | 0.74; 0.14; 0.15; 0.13 |
| 2,400 submits, each with other terms | 0.60 |
| 1,990 programs in lockstep, all in one Python process, that wake together | 2.1, 2.8, 2.6 |
| 1,990 connections of one application, and 500 requests at once | 4.6, 4.7, 2.7 |
| 50,000 requests for 1,000 pairs, which are then cancelled | 42, then 50, and at last 2.6 |

The last is the scheduler's work: first in looking for overdue bookings, and once that was spaced out, in [dropping those of the cancelled requests](bugs/cancelled-bookings-were-dropped-in-one-event.md).
The row before it is three million events, and stays open. Connections of an owner in debt could fall behind and be fed from the index, but that costs more in all, and `opened` cannot wait. It was not built.

A history of a million events took the blocking client 78 s and 32 MB, at a load of 230. That is 78 µs each, against 48 for 100,000 in [an earlier measurement](thousands-of-clients.md), which had only been stopped too soon.

**Tests.** `tests/gateway/test_bounded_work.py`.
