# Hardware presets are example scenarios

*Since [one-number-for-storage](one-number-for-storage.md), the presets have their sources' T1, T2, gate and readout errors. The ions then
give 26.8 pairs a second at 0.775, and the colour centres 0.709. Dephasing alone does less harm than depolarising, but the gates cost more.*

**Problem.** The defaults, 0.9 a try and a fidelity of 0.99, describe no device, and a newcomer had no numbers to start from.

**Choice.** Three scenario files, with one page that gives each number's source and conversion. A `hardware.preset` key was weighed
and left out: without T1, T2 and gate errors, a named preset would promise more than the model gives, and correcting its numbers
later would change the meaning of scenarios that name it. A copied section keeps its meaning.

Only sources that were read are cited: two other simulators' configuration files, and not the paper behind them.

**What they gave** under `sim`, with seed 1 and one client:

| Preset | Pairs a simulated second | Mean fidelity | Secret bits |
|---|---|---|---|
| `trapped_ions` | 25.5 | 0.814 | 0 |
| `colour_centres` | 0.000005, from 5 pairs | 0.791 | 0 |
| `memory_arrays` | 55 | 0.730 | 0 |

None reaches the 0.835 that a key needs, even over two links.

**A surprise.** `trapped_ions` takes 0.5 s compiled and over 40 s interpreted. One sample of the stack was in a relay's calendar,
as a circuit closed. That was not followed up.
