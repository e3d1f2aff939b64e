# Sweeps

## The problem

A run of the demo takes 0.23 s, audit included. 256 of them are 59 s on one core and at best 1.8 s on 32, so to be
24 times as fast, all that is serial must fit in about 0.7 s. Timings are from a shared machine, and rough.

| Serial part | At first | What was done |
|---|---|---|
| Importing the command, the engine and the auditor | 0.4 s | Once, before the workers fork. |
| OpenBLAS spinning up a thread for each core, for NumPy and again for SciPy | 6 CPU seconds | One thread. Nothing here multiplies matrices. |
| Importing Polars, SciPy and Matplotlib | 1.6 s | Moved to while the workers run, with the workers niced. |
| Drawing the plot | 0.37 s | 0.2 s, with a throwaway figure drawn while the workers run. Margins are fixed. |
| Leaving Python | 0.39 s | Under 0.05 s with `gc.freeze()`. |
| Checking 32 settings | 0.02 s | Once for each setting, not for each seed. |

We had expected the run folders to matter, and thought of keeping traces in memory. In a profile of one run,
everything but the event loop and the audit is under 5%. Nobody had thought of the exit.

With runs this small the target is marginal on paper: 0.7 s is about what is left. `benchmarks/sweep_scaling.py`
prints the growth in CPU time beside the speed-up, because on a busy 32-thread machine the same 256 runs took
105 CPU seconds rather than 59, which no change to the sweep can win back.

## What identifies a run

The obvious key is the varied values and the seed. Then editing `demand.csv` and sweeping again silently mixes old
and new results. The key is instead a digest of the resolved scenario, the version, and the module of a user's own swap
order. `40` and `40.0` are then one run, and a sweep can be widened in any direction. The same bytes are the task,
so a Dask worker needs no shared files. The log is a line for each run, appended by the parent alone; a torn line only
means that its run is done again.

## Stopping

A `ProcessPoolExecutor` cannot end a running task, and its workers outlive a killed parent. Each worker here watches a
pipe that only the parent holds, and exits when it closes. That covers Ctrl-C, errors and SIGKILL alike.

The test for it hung. Once Polars is imported, Ctrl-C did not end a wait that has no timeout, apparently because its
signal handler restarts system calls. So moving the imports into the wait had made a sweep of long runs impossible to
stop. The wait now has a timeout.

## Two suspicions that were checked

*Is the default demand of generated and imported networks really served?* Its rule of thumb had never been run. The
planner refused no client on 29 networks: chains of up to 20 hops and of 4,000 km links, grids, a generated continent, and ten
TopoHub networks with ten sites and with all. The rule errs the other way: it makes 38% of the generated continent's
clients `measure` where a quarter is meant, though all could keep. It stays, since it costs no planning and does not
change with the planner. A test runs nine networks and requires every request to be delivered.

*Is loading superlinear?* A ten-times network took 13 to 15 times as long to load (0.02 s and 0.25 s). Under Valgrind it
takes 9.2 times the instructions (212 and 1,961 million), so the algorithm is linear, and the rest is presumably cache
misses and page faults.

## Measured on a quiet machine

17 times as fast on 32 virtual cores, short of the 24 that we wanted. Serial time was not the limit: 25.6 cores were busy.
Each run took 1.5 times the CPU time when all of them ran, as it would if the 32 are 16 cores with two threads each.

## A million runs

At 2da377c a sweep loaded every setting and submitted every run before it printed a word. With a million settings it had not
even made its folder after 20 s, when we stopped it. Now it checks about 200 settings, loads the rest as their runs come up,
and keeps 16 runs for each worker in the queue. Three sweeps of a million runs (a million seeds, a million values, and
1,000 by 1,000) printed their first line after 0.4, 1.8 and 0.7 s, interpreted on four shared cores. Checking all settings
in parallel first would still take minutes. The price is that a bad value in the middle of a huge range is found late.

Stopping such a sweep took 7 s in two of six tries. That is the time for the queued runs, so the interrupt had probably landed
outside the generator that owns the pool. The command now closes it, and seven of seven stops took about 0.1 s.

## Old logs

The key is a digest of the encoded scenario, so adding `min_fidelity` to the scenario changed every key. An old sweep would
have opened, and silently begun again. Format 2 has the new keys. A line of format 1 is looked up under the digest of the
scenario with only the fields that it had then, provided that later fields have their defaults. Those runs came from other
code, and redoing them is the purer choice. But they may be days of work, so they are kept, counted and marked in the table.

The next new key, `protocol.link_repair`, did the same to logs of format 2: the fix had been for one format, and the stored
sweep of c4320e5 had been left out of the test. Adding that format by hand (a2835db) would have lasted until the next key, or
the next version number. We weighed two general fixes:

- Leaving default values out of the digest. A new key then changes nothing, but a changed default would make an old run
  stand for a scenario that it never had, and nothing would say which runs are old.
- Letting each version describe itself, by a line in `versions.jsonl` with its number and its scenario's fields. A missing run
  is looked up as each of those versions would have logged it. We chose this. Only the two releases that wrote no such line
  are described in the source, and the digests are worked out only when a folder already has runs.

## The share served

In the tutorial's sweep, fidelity fell from 0.941 to 0.926 as memories went from 10 to 20 ms. At 10 ms only 29% of the clients
were served, those with short routes. The obvious column, delivered over submitted, hides this: a client that is refused for
good asks once, and a served one asks dozens of times. So the share is of clients.

A panel for the share was not enough. With it beside them, the joined points of the fidelity panel still read as a trend.
Points under 99% served are now hollow, and no line joins them in the wait and fidelity panels.

Student's intervals on three seeds reached below zero for waits. A log scale fails at zero and moves the mean, and a bootstrap
of three values is far too narrow. Cutting an interval at the edge of the figure's range keeps its coverage, so we do that.
