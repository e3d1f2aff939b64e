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

**Tests.** `tests/gateway/test_bounded_work.py`.
