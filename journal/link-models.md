# Link models are asked once, as the scenario is read

An experimenter had to turn a device into one chance and one fidelity by hand. The presets did that too, and so left out the dark counts that their sources give.

## Where the model runs

| Option | Verdict |
|---|---|
| Each node asks the model, as it asks a policy | Not built. The planner, the device and the auditor would each call user code, and an audit would need that code years later. |
| The loader asks it, and the link keeps the answer | Chosen. `Link.success`, `fidelity`, `error_shares` and `tick` were already all that anything else knew of a link, so no other package changed. |

An own model is still sealed with the run, because `sim RUN --set hardware.link_model.x=0.7` must ask the same code again.

## Who wins

Letting a written `link_success` win over the model looked natural. But `write_scenario` spells out every key, so a model added to any generated scenario would
have been ignored. So the model wins over `[hardware]`, with a note. A link that has both a model and a cell of its own is refused, since neither reading is safe.

`station` is measured from the row's first node, but links are stored with the lower number first. The answer therefore keeps that node, and the row is written back as it was given.

## The time for a try

With the station in the middle, a photon and its herald take one delay together, which is what a try took already. The model then sets no tick.
Otherwise it does, and lengths drawn at random give ticks with no common multiple, which the loader refuses. They are now rounded up to the divisors of one number that
has many.

The first rule took the number that stretches the worst link least. That was wrong: chains start only at the common tick, which it made up to a hundred tries long. On `continental` no try grew
by more than 6%, but the median request waited 7 s. The rule now adds the common tick, as a share of the time for a link pair, to the stretch. In five drawn chains of 30 poor links, with delays from 0.2 to 5 ms, no try grew by 11% or more.
`continental` now delivers 14,700 requests a simulated second with the station at 0.4, and 25,900 with it in the middle, so rounding still costs much there.
Timetables that need no common tick would remove the rounding, and have not been tried.

A model at first set a tick whenever a try outlasted the link's mean delay, but a try waits for its slower herald and the jitter, so one that ended in between took two ticks.
Since 56d0be90 such a try sets no tick, and `demo` without faults, with `double_click` at an efficiency of 0.3 and an `emission_ms` of 0.001, gives 155 pairs a second instead of 84.

## The check

The closed forms share one function, the chance of exactly one click in a window. The test shares nothing with them: it follows each photon through loss, a beam splitter
and two shapes, and adds up the spins' density matrix. Both agree to nine decimals on 24 drawn devices. Runs give 0.519, 0.396 and 0.306 secret bits a pair over two, three and four links of
visibility 0.89, and 0.245 over one faint link with a bright share of 0.1, as theory does.

We first put the sources' dark counts into the presets. They change rate and fidelity little: over 30 seeds the ions give 45.6 ± 0.6 pairs a second at a fidelity of 0.780, and the colour centres a fidelity of 0.681.
But with no other noise the ions' key falls from 0.519 to 0.501 bits a pair, and the preset is meant to reproduce the closed form for visibility alone. So they are one `--set` away instead.

The explorer gives some links a model with three different eigenvalues. The first 323 such cases broke nothing.
