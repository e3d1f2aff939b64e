# Demand as a rate

A planner knows requests a second. We had closed-loop clients, whose rate falls when the network is slow, and traces.

## The problem

Built-in clients outlive their site's crashes through a fixed array of 64-bit cells, which the engine keeps. A rate has no fixed
number of open requests. It also has to give the same traces under `sim` and `run`, to go through checkpoints, and to take flat memory.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Expand the rate into a trace when the scenario loads | An hour of `continental` is 100 million rows, and the limit is 2 million. |
| A `random.Random` in the site | It dies with the site. After a restart it would replay the whole run to find its place. |
| A pool of closed-loop clients with pauses | Arrivals slow down under overload, which is the very case that a planner asks about. |
| Each arrival is a hash of the one before | Chosen. A row's whole state is one cell, the time of its last arrival. |

Times are nanoseconds in that cell. At the limit of 100,000 a second a gap is 10 µs, and whole microseconds would distort it.

An open arrival borrows a slot of two cells, for its identity and its row. The slot then goes through the clients' own code for sending again after a restart.
Slots belong to the site and not to the row. Otherwise an hour with a row for each second would need a slot for every arrival of the hour.
The number is the peak, over time, of what can arrive within two deadlines.

A slot's number would have been the obvious key of its request. But admission remembers refused keys and favours them when they return,
so the next arrival in that slot would have inherited a stranger's place. The key is made from the identity instead.

A rate varies by rows with `start_ms` and `stop_ms`, which the table had already. We left out ramps and formulas.

## What holds it

`tests/faults/test_rates.py` tests the gaps against the exponential law at three rates. It counts arrivals exactly through kills, wipes and
pauses of the site, under overload, and when the slots run out. Other tests compare `run` with `sim`, and count live objects.

An arrival that comes while its site is down waits from the restart, as a trace's row does. So the summary's wait leaves that outage out.

## Overrides and Python's objects

Three small choices from the same work kept the scenario's model and formats as they were.

- A cell's override edits the table before it is resolved, so it gets every check that the file gets.
- A function's parameters are part of its name, `module:function(x=1)`. Sweep digests, checkpoints and comparisons of runs then see them with no new code.
- A data frame becomes a CSV file, and a notebook's function a module with its pickle, both named by their content. A table of functions in the
  process would have been shorter, but `run_cluster` starts a fresh interpreter.
