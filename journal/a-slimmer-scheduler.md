# A slimmer scheduler

## The problem

Under `run`, a site's turn starts with cold caches, so what a request costs is the number of objects, and of pieces of code, that it passes.
We charged each sample of a site to the innermost compiled function on its stack, on an eighth of `continental` with 29 processes to a core.
The endpoint, intake, admission, queues, route sets, the agreement's end and the built-in clients had 20% of a site's samples, and the kernel 21%.

The profile was flat. No function had over 1%, and a function of one line had 0.1 to 0.4% if it was the first to read some object. Many of those objects were empty:
after every event the endpoint looked into a list, two heaps and a queue to learn that nothing waited, and each request passed two sets, three dicts and two lists that only overload fills.

## What we did

| Step | Commit |
|---|---|
| **Machine words, and no empty containers.** Times and counts are `i64`. One flag says that the scheduler is idle. A heap keeps its first item in a field, as do the ready lanes, a set's routes and a turn clock's moves, so the usual case touches no array. What only overload needs is made when it comes. | 296e41bf |
| **A request without msgspec or maps.** A built-in client makes an `Applicant`, which shares its numbers with `Job`. A job points to its flow and a ledger to its schedule, which keeps the path to the peer. A client that asks again at once notes its state once, not twice. | ded7ea24 |
| **Circuits.** Each event at a sequencer worked out again when the next circuit is due, with sorted lists, sets of relays and msgspec's fields. `OpenCircuits` keeps that until a circuit opens or closes. | 1f7d48af |
| **Prices.** A route's cost is worked out again only if a price on it may have moved. | 99969756 |

No step changes behaviour. Nine simulations left the same traces to the byte after each, compiled: plain, with loss, with crashes and a wiped disk, with swaps of 0.5, with close deadlines,
with 40 pairs a request, with three priorities under overload, the demo and `crowd300`. Four of them were also compared interpreted, after the first step.

## What each gained

The machine was very busy, so times were useless. The yardstick is the relays of the same run, whose code these steps leave alone: the figure is the sites' samples outside the kernel over the relays'.
These are release builds, on an eighth of `continental` for 6 s, in three rounds in turn.

| Build | Sites over relays | Mean |
|---|---|---|
| Before (b2554282) | 0.892, 0.911, 0.972 | 0.925 |
| Machine words, and no empty containers | 0.816, 0.866, 0.858 | 0.847 |
| And a request without msgspec or maps | 0.856, 0.828, 0.827 | 0.837 |

So a site's own code costs about a tenth less, nearly all of it by the first step. The second step's gain is within the noise.

With swaps of 0.5, the scheduler's modules for circuits took 3.15 samples for each hundred of the relays' before the third step, and 1.96 after it, in one run each.
That is little, since three quarters of a site's time in so short a run went into rehearsing circuits.

The fourth step took the functions that add up prices from 0.54% of a site to 0.33%, in one run each. Builds without it ranged from 0.35 to 0.69%, so that is not proven.

## Wrong guesses

- We aimed at half, and expected most from the second step, since msgspec and the maps were the largest names in the profile. But a pointer to a cold object costs as much as the last of a map's three misses,
  and the look-ups that we removed were often the second in their turn, and so warm. The samples moved to the functions of one line that follow the new pointers.
- We looked for timers that wake a site for nothing. A request brings its two sites 16 events: 2.8 confirms, 2.7 heralds, 2.7 timers of links, 2.1 ledger updates, 2 leases, 1.3 bookings, 1 for the disk, 0.6 timers of ledgers and 0.5 aborts.
  The scheduler's and the agreement's timers are 0.2 of them.
- `sqrt` of an integer, `min` of three, `bool` of an `i64`, a `*` in a list, and a `_` that is given two types each compile to calls of Python. A lambda makes its function allocate on every call, even if its branch is not taken.

## What is left

These are shares of a site's samples in the whole `continental`, on four cores and after its first two seconds, before the fourth step.

| | % | Why it stays |
|---|---|---|
| Planning a route again for new prices | 2.7 | Less of it would change the plans. It falls as a run goes on, since each set looks ever more seldom. |
| Look-ups by peer or by request | About 2 | A message names its peer only by number. An array over all nodes would take gigabytes in the largest networks. |
| The first instruction of each class's deallocator | 1.3, of all processes | It is reached through the object's type, which lies on a page of its own. A direct call needs another patch of mypyc. |
| The search for the oldest request, for the live metrics | 0.5 | It reads every open request, up to twenty times a simulated second. |
| A client's note of its request, through a `memoryview` | 0.3 | The notes are a mapped file under `run`, and a part of a checkpoint under `sim`. |

All the rest is under 0.6% a function. Sites are about 27% of all samples, so removing this whole part would now gain about 5%.
