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

A model's time for a try at first became the link's tick. But chains start only when all links have a tick at once, and lengths drawn at random give ticks with no common multiple.

| Rule | Result |
|---|---|
| Round the ticks up to the divisors of one number, so that the worst link is stretched least | No try on `continental` grew by more than 6%, but the common tick was up to a hundred tries long, and the median request waited 7 s. |
| Count the common tick against the stretch | 14,700 requests a simulated second with the station at 0.4, against 25,900 with it in the middle, which set no tick. |
| Set no tick if the try ends before the slower herald (56d0be90) | `demo` with an `emission_ms` of 0.001 went from 84 pairs a second to 155. A slower source could still give more pairs, and a link that no route took could lower the rate. |
| No tick: each side waits until its try is over (711f6483) | Chosen. `continental` with `double_click` and four modes gives 29,600 with the station at 0.4, and 30,000 with it in the middle. |

We had assumed that timetables need a common tick, but they need one only for hardware that has a clock. Each link already had a period of its own.
The ticks also flattered the fidelity, since a half could be swapped at its herald, before its try was over.

Any message that names a try used to show that the link pair exists. The auditor caught the one that does not: a side that gives a try up says so at once, and the other then measured halves too soon.

## The check

The closed forms share one function, the chance of exactly one click in a window. The test shares nothing with them: it follows each photon through loss, a beam splitter
and two shapes, and adds up the spins' density matrix. Both agree to nine decimals on 24 drawn devices. Runs give 0.519, 0.396 and 0.306 secret bits a pair over two, three and four links of
visibility 0.89, and 0.245 over one faint link with a bright share of 0.1, as theory does.

We first put the sources' dark counts into the presets. They change rate and fidelity little: over 30 seeds the ions give 45.6 ± 0.6 pairs a second at a fidelity of 0.780, and the colour centres a fidelity of 0.681.
But with no other noise the ions' key falls from 0.519 to 0.501 bits a pair, and the preset is meant to reproduce the closed form for visibility alone. So they are one `--set` away instead.

The explorer gives some links a model with three different eigenvalues. The first 323 such cases broke nothing.
