# Fibre loss is resolved when a scenario is loaded

**Problem.** A 5,000 km link succeeded as often as a 5 km one. The manual's own example of rate against distance built one
scenario for each length, with `link_success` worked out in Python, and a mesh with uneven links needed a hand-made column.

**Choice.** `Link.success` stays the chance of a whole try, so the planner, the devices and the auditor did not change, and a
scenario without the new keys gives the same traces. The link also keeps `optics`: the three values that gave its success.
Overrides, writing and a stored `scenario.json` all go back through the table's cells, so they need those values.

Options that were weighed, and not built:

| Option | Why not |
|---|---|
| Keep only the resolved success | Writing would put it under `link_success`, and the next load would apply the loss twice. |
| Invert the formula to get `link_success` back | It is not exact in floats, and impossible once many modes have rounded the success to 1. |
| Keep `link_success` in `Link.success`, and compute at each use | Every reader, including users' routing rules, would have to know which of the two it has. |

An old `scenario.json` has no `optics`, attenuation 0 and one mode, and so means what it meant.

**Details that mattered.**

- Programs call `replace(link, success=...)`. `optics` records the success that it gave, so a replaced success is seen and stands,
  while a replaced `km` is worked out again.
- `1 - (1 - p)**modes` is 0 for p under 1e-16, which is 800 km at 0.2 dB/km. `expm1` and `log1p` keep it exact.
- 10^(-dB/10) underflows to 0, which a link's success may not be. Loss stops at 1e-100. The guess that such a link's requests are
  refused was wrong: under all three schedulers they are accepted, and get no pair.
- `import` reads `attenuation_db_per_km`, but no bare `attenuation`: SeQUeNCe means dB/m by it, and others dB/km or dB.
- `explore` does not draw the two keys. No node reads them, and it already draws the success that they resolve to.
