# Fewer objects in a turn

## The problem

Under `run continental`, a third of the user time was in libpython, so we expected a few large callers. We took call stacks of `sim` and of `run`, and charged each
sample to the nearest compiled function. There were no large callers. Under `run`, the engine's system calls aside, the largest was `IdentityMap`'s reading of its list, with 4.7% of the
samples, and that includes the miss on the value itself. All of msgspec and the generic calls at a site came to about 5%, and planning again after a change of prices to 1.9%.

The counts below are Cachegrind's, for `sim` without its audit on `generate continental --scale 0.125 --seed 7`. The last-level cache is 256 KB, so that a turn starts cold.

## What gained

| Step | Instructions, millions | Last-level misses, millions |
|---|---|---|
| At e62e511 | 7,755 | 96.1 |
| Fewer objects (f2dd18a) | 7,579 | 92.9 |
| At 33efdac | 7,799 | 97.3 |
| Fewer objects, timetables (65f3668) and route sets (e500bb5) | 7,289 | 89.1 |
| And the cold section (305ded0) | 7,276 | 86.8 |

Together that is 6.7% of the instructions and 10.7% of the misses. The second and third steps were measured only together, and saved about 4% and 5%.
The traces of `continental`, `demo` and `amnesia` stayed the same to the byte.

**Fewer objects.**

- An `IdentityMap` keeps its values in a `vec[object]`, which saves the list's own header on every look-up. mypyc could not compile that type only because it lacked the C name of `object`, which `setup.py` now gives it.
- The engine and the protocol each had a table of the node's links. They share one.
- Under `run`, every turn walked the list of free memories to report how many were in use. That is a counter now, and `sim`'s counts do not show the gain. The same goes for the list of batches that a turn has begun.
- `Opened` and `Delivered` are written and read by hand. [We had decided against that](work-per-request-at-a-site.md), as it writes the format down twice, but those two are part of every pair. A test compares their bytes with msgspec's.
- The planner weighed a circuit again for every request, also where it had long since lost. An offer now remembers the fewest pairs for which one can still win.

**Timetables.** The methods of `Timetable` and `Tries` ran interpreted, generators and all, at every relay that met a new table. They are compiled functions now.

**Route sets.** Finding a request's route set built and hashed a tuple of five objects, and asking about circuits a nested one. A site now first tries the set that it last used for that peer.

**The cold section.** The profile had names such as `Workload.ask.cold` among the hot functions. `rare_paths.h` marked the counting of references to large integers as cold.
After a `min` of two `int`, GCC 12 then put one of the two usual outcomes into the cold section, with the code that follows it. In `replica.py`, 19 calls of our own functions lay there, and none does now.
Taking the mark from comparisons or from additions left all 19. In `scheduler.py`, `-fno-thread-jumps` left 20 of 33.

## Under `run`

These are CPU seconds of `run continental` for 2.5 s, from samples. The two builds ran side by side, each on four cores of a machine that was overloaded twice over.

| Pair of runs | User, before and after | Kernel | Requests a wall second |
|---|---|---|---|
| 1 | 61.9, 59.4 | 44.5, 48.6 | 3,511, 3,533 |
| 2 | 41.4, 37.4 | 31.5, 28.6 | 4,035, 4,633 |
| 3 | 50.6, 48.2 | 37.5, 42.1 | 4,096, 3,761 |

The user time fell by 4 to 10% in each pair. The wall rate's noise is larger than that, so these runs show no gain in it.

## What did not gain

Both start from the three steps above. The second also has the cold section's change.

| Idea | Instructions | Misses |
|---|---|---|
| Four children to a parent in the event queue's heap | 1.4% more | 0.3% fewer |
| A free list for entries, jobs, pairs, applicants, relays' roles and sides | 0.4% fewer | 0.7% more |

The event queue is 14% of the instructions, and we expected half the levels to save a fifth of those. But each level then makes three comparisons in place of one.
In `take`, 60% of the samples are the misses on the slot and on the event itself, which no shape of heap avoids.

## What is left

The profile is flat. Under `run`, allocating messages and their bytes is about 6% of the samples, and decoding and reading a `Request` about 2%.
The searches of `AStar` and the choice of tries were left as they are.
