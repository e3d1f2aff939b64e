# Hardware presets are example scenarios

**Problem.** The defaults, 0.9 a try and a fidelity of 0.99, describe no device, and a newcomer had no numbers to start from.

**Choice.** Three scenario files, with one page that gives each number's source and conversion. A `hardware.preset` key was weighed
and left out: a named preset would promise more than the model gives, and correcting its numbers
later would change the meaning of scenarios that name it. A copied section keeps its meaning.

Only sources that were read are cited: two other simulators' configuration files, and not the paper behind them.

**They first showed the client, not the hardware.** One client asked for one pair at a time, and each request waited for two disks.
Pairs a simulated second under `sim`, with seed 1 and each change by itself:

| | `trapped_ions` | `memory_arrays` |
|---|---|---|
| One client, one pair a request, `disk_ms = 2` | 26.8 | 55 |
| `disk_ms = 0` | 43.2 | 935 |
| 60,000 pairs a request | 44.5 | 4,496 |
| As now: no disk, two clients, and 10 or 100 pairs a request | 44.3 | 4,692 |
| Closed form | 46.2, from 3 / 2p tries | at most 5,110, if no half waited |

One endless request would be simplest, but it expires, and the summary then shows no delivery. The sources have no disk, so it is 0.

The colour centres gave 1 to 5 pairs a run, which says nothing of a rate. They now run ten times as long. Seeds 1 to 3 gave 44, 56 and 54 pairs,
and seemed to beat the bound of 2λ²τ = 42.7, for a link's rate λ and a lifetime τ. That was luck: 30 seeds give 43.0.

**They also depolarised where the device only dephases** ([link-noise](link-noise.md)). That halved the key of two links with no other noise. With the gates
and memories of the sources it changes little: the ions went from 0.775 to 0.78. The arrays stay Werner pairs, because SeQUeNCe makes those.

**Surprises.** Adding the sources' T1, T2 and gate errors lowered the ions from 0.814 to 0.775: dephasing alone does less harm than depolarising, but the gates cost more.
`trapped_ions` once took 0.5 s compiled and over 40 s interpreted. One sample of the stack was in a relay's calendar,
as a circuit closed. That was not followed up.
