# The work that a site does for a request

## The problem

At d682bef, `sim continental` took 570 µs of CPU for a request. Call stacks put a third of that, 190 µs, in the sites'
own code: ledgers, jobs, booking and the simulated disk. The demo, whose state fits in the cache, took 107 µs for
a whole request of 53 message-hops. So most of the cost was cache misses, and under `run` every turn starts colder still.

A request was 85 message-hops: 21 heralds, 16 letters, 15 leases, 15 confirms, 12 bookings and 6 aborts. Its two sites
handled 20 events, and skipped 5 cancelled alarms.

All times below are CPU times of compiled builds on a shared machine, whose noise was 10% or more. Shares of samples
from `perf` were steadier, so we went by those. The relays' path was being changed at the same time, so compare only
within a row.

## What gained

| Step | Measured | Traces |
|---|---|---|
| Encode each entry once, and copy its bytes into letters and writes. Keep a request's numbers in a native `Job`. Give mail a small codec of its own (962f6a1). | The sites' share fell from 33% to 25%, and from about 190 to 118 µs. | Identical |
| Tables and a queue with unboxed keys, routes encoded once, and no three-argument `min`, which mypyc calls generically (fc799ef). | 363 to 333 µs for a whole request, in one pair of runs. | Identical, except where a fault or a loss makes a site go through its jobs or accounts, which it now does by identity |
| Send the identities that an entry names beside its bytes, so that only requests are decoded (443acf2). | 192 and 177 µs before, 178 and 173 µs after, in turn. That is near the noise. | Identical |
| Search for routes in flat arrays (2de8630). | See below. | Identical |

The largest single item was a surprise: 4.4% of all samples were in the simulated disk, which encoded and freed
entries thousands of writes after they had left the cache. The same held everywhere. A msgspec `Struct` is cheap
while it is new, but each of its numbers is an object of its own, and so a later read is a miss of its own.

We kept the `Struct` classes as the one definition of the entries. Native twins with a hand-written codec would save the
last three encodings and one decoding of a request, but the format would then be written down twice. Only the head of a
frame is written by hand, and a test decodes it with the store's own types.

We expected much from replacing `dict` by `IdentityMap`. But look-ups were about 4% of the samples before and after,
because most of their cost is the miss on the table and on the value, which stays. The gain was in the boxing, and in
the resizing of tables whose keys keep changing.

With the relays' changes, the whole command `sim continental` for 1.5 s went from 1,866 and 1,741 requests a wall second at
2da377c to 4,449 and 4,488 at 126cbce, on one core and in turn. Over 300 simulated seconds, `crowd300` stayed at 21.5 MB
of private memory from the 50th second on, and the demo with 1% loss between 15.7 and 15.8 MB.

## Planning

Two thirds of planning was `heapq` on tuples, and dicts of distances. The searches now use arrays over the whole
network. A steered search clears only what it has touched, so its work still depends on the distance alone. A tree costs
17 bytes for each node, so a very large network keeps fewer trees. The three graphs that every site needs are made before
the nodes are forked.

| CPU seconds | Before | After |
|---|---|---|
| `continental`: all offers, and all second routes | 1.4 to 1.9, and 1.2 to 1.6 | 0.5, and 0.2 |
| `uniform20`: the same | 2.4, and 1.3 to 1.4 | 0.5 to 0.6, and 0.2 |
| `continental`, each site from nothing as under `run`: all sites, and the slowest | 5.0, and 0.116 | 1.2, and 0.032 |

A hash of all plans and second routes was the same on both networks.

## Fewer messages: two ideas that failed

These are from `sim continental`, seed 1, with a window of 2.5 s. Each is one run.

**Other values for the protocol's constants.** A request loses 0.47 chains to a decline and about 0.33 to a link, so we
hoped that a planner which fears failure more would send fewer messages. The optimum is flat.

| Setting | Per simulated s | p99 wait, ms | Fidelity | Hops a request |
|---|---|---|---|---|
| As it is | 21,206 | 1,260 | 0.8781 | 84.7 |
| A failed chain costs 6 round trips, not 3 | 21,362 | 1,254 | 0.8775 | 84.2 |
| 12 | 21,517 | 1,232 | 0.8755 | 83.0 |
| 30 | 20,852 | 1,344 | 0.8718 | 83.5 |
| Firm tries keep 95% of a link's chance, not 85% | 19,307 | 1,182 | 0.8787 | 84.5 |
| A lane believes 60% of a hint, not 30% | 21,193 | 1,236 | 0.8780 | 84.5 |
| A lane remembers for 15 beats, not 6 | 21,169 | 1,255 | 0.8780 | 83.7 |
| An acknowledgement waits 3 round trips for a ride, not 1.5 | 21,198 | 1,242 | 0.8781 | 84.5 |

Twelve round trips save 2% of the hops, but pay in fidelity, so we changed nothing.

**Telling the peer how full the calendar is** (8dc8f33, reverted by ead3aff). 63% of all declines come from the far end,
where they cost the most. So each letter also said how far ahead its sender's calendar was full. The peer then either
booked that much later, or left the planning to the fuller end.

| Network | Use of the figure | Per simulated s | p99 wait, ms | Starved | Declines a request | Hops a request |
|---|---|---|---|---|---|---|
| `continental` | None | 21,206 | 1,260 | 0 | 0.47 | 84.7 |
| | Book later | 21,205 | 1,182 | 0 | 0.33 | 83.1 |
| | Choose the planner | 21,327 | 1,290 | 0 | 0.36 | 83.7 |
| | Both | 21,236 | 1,219 | 0 | 0.30 | 83.0 |
| A new network, with 1,500 clients at one site; 4 s | None | 19,319 | 2,394 | 4 | 0.60 | 85.1 |
| | Both | 19,340 | 2,412 | 4 | 0.47 | 83.9 |
| 2,800 clients, all at one site; 11 s | None | 683 | 4,434 | 13 | 2.16 | 120.7 |
| | Both | 675 | 4,420 | 34 | 2.19 | 122.2 |
| `crowd300` | None | 1,793 | 444 | 0 | 0.76 | 45.4 |
| | Book later | 1,748 | 438 | 0 | 0.71 | 45.0 |

A third of the declines went, but that is only 2% of the hops. It takes a search of the calendar for every letter, and
it did harm on the two most crowded networks.

## What is left

- The second copies of confirms are about 7 hops of a request. An end could leave its copy out where the window has time
  for a query and its answer. We did not build that: it weakens a pair's last message, and only short routes have the time.
- When a site has far more memories than its relays can serve, its bookings are declined again and again. With 512
  memories and 2,800 clients at one site, a request took 19 declines and 242 hops, over half of the declines at the planner's
  first relay. A window for each link of a site might stop that.
- Half of a ledger's alarms, 0.5 for each request, ring for a retry that an answer has since put off.
