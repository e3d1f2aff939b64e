# The work for each event at a relay

## The problem

A request on `continental` is 85 messages and 85 trace records. `sim` took 520 to 600 µs of CPU for one, which is 6 µs a
message, and the demo, whose nodes all fit in the cache, took about 2 µs a message. The profile was the event queue
(20%), `dict` look-ups (12%), and allocating, freeing and unlinking objects from the collector (10%). Nearly all the samples
fell on the first read of some object. Under `run`, the busiest function outside the kernel was Python's allocator.

I had expected large tables. In fact the mean relay has 17 rows, 22 parts and 33 queued events. The cost is that a
turn finds all of them cold.

Times here are CPU time after the warm-up, on a 32-core machine whose load average was 20 to 90. Two runs of one build
differed by up to 20%, so smaller gains are given as counts. "The small mesh" is `generate continental --scale 0.125 --seed 7`,
which on 4 cores has as many nodes for each core as the main job.

## The result

| µs a request in `sim`, in turn | `2da377c` | `8883b97` |
|---|---|---|
| `continental` | 522, 524, 544 | 155, 186, 163 |
| `uniform20` | 163, 192 | 61, 59 |
| `generate continental --seed 23` | 588 | 175 |

This includes [the work at the sites](work-per-request-at-a-site.md). A quiet machine has cheaper cache misses, so its
ratio may be smaller. A factor of about 1.7 comes from the order of turns, which `run` does not share.

No step changed a trace of `continental`, `crash8`, a lossy demo or a greedy demo. One changed the demo and `amnesia`: when a
link dies, its chains are now aborted in the order of their identities, and not of their bookings. The old code with only
that order changed writes the new traces.

## What was kept

**Objects side by side** (`3428836`). Python gives each size of object its own pages, and a forked node first fills the
gaps in its parent's. `runtime/_allocator.c` takes every small object from one region, in the order of creation. On 4 cores
`run continental` went at speed 0.105 without it and 0.111 with it, in one run each, which is within the noise. I kept it
for that and because it gives `sim` huge pages. I did not time it alone in `sim`.

**Fewer objects for each event** (`b5e7bca`). With the allocator, this took `continental` from 524 to 348.

- A trace record is four words written to a `vec`. Under `run` the file is mapped over that `vec`.
- Parts, rows and ports are in an `IdentityMap`, whose keys are machine words.
- A booking names its timetable by the first chain that used it, so no node hashes or compares the table. A digest would
  have been unique only with high probability.
- Messages are outside the garbage collector, and a post is one string of bytes.
- Attributes that are `Final` are read without touching the object's reference count.

**Rare paths out of the way** (`791f550`). `rare_paths.h` marks mypyc's error and big-integer functions as cold. `LinkSide.ring`
shrank from 1,376 bytes to 1,022, and `Swap._pass` from 3,110 to 1,646. One pair of runs gave 310 and 281.

**One district at a time in `sim`** (`d5c642b`). A turn used to last for a node's shortest incoming delay, about 1.7 ms, and
then went to whichever node was earliest, anywhere on the map. Now the earliest node is brought a *horizon* forward, and its
neighbours as far as that needs, so the same few nodes take turn after turn. I had guessed 30% at best, and nearly left it out.

| Horizon, ms | 0 | 4 | 10 | 30 |
|---|---|---|---|---|
| µs a request, side by side | 313 | 261 | 241 | 173 |

In a second set, 20, 30, 50 and 100 ms gave 203, 209, 203 and 235. The horizon is eight typical delays, which is 24 ms here.
The first version made `continental` with one client six times slower, because it walked through hundreds of idle nodes.
So there is no horizon while fewer turns are queued than a quarter of the nodes.

**Instructions** (`3b8c497`, `444ab0a`). In mypyc, `x if c else 0` makes an object of a native `x`. The calendar did that for
every slot that it booked, and the queue for every event. A `vec` that is read through `self` is also loaded again after each
store. The second commit took the small mesh from 5.34 to 4.27 billion instructions, start-up included. Timing had shown
neither; Cachegrind did at once.

## What failed

| Idea | Measured |
|---|---|
| A huge page for every node (`3428836`, taken out in `4ef4b61`) | Speed 0.113 against 0.111, for 1.7 GB more memory. In a C loop with 29 processes on a core, a first touch cost 68 to 87 clock ticks on small pages, 45 to 48 on a huge page, and 13 where the lines were adjacent. In this virtual machine, density matters more than page size. |
| Prefetching at the start of a node's turn | On the small mesh, user time was 1.10 to 1.14 times kernel and libc time. Prefetching the free blocks gave 1.08, and with the first 16 or 64 KB of the region 1.09 and 1.07. With 200 KB it was 1.24. |
| Reading the next event's object early, and prefetching the next free block | 173, 179 and 171 µs against 163, 163 and 199. |
| No timeouts for heralds at all, as a bound on any cheaper scheme | 3% fewer instructions and 1% fewer simulated cache misses. 160, 193 and 203 µs against the same three. |
| `-O3` | 1% fewer instructions and 2% more instruction-cache misses. 179, 230 and 172 µs. |
| `vec[object]` for the queue's events | The compiler crashes on it, so messages and alarms got the base class `Event`. |

The region was at first one writable mapping of 4 GB. With strict overcommit, 920 of those would use up the machine's
allowance, so it now becomes writable 2 MB at a time (`8883b97`).

## What was not built

- **Leaving the timetable out of a booking.** It is 166 bytes on average, and all copying was about 2% of `run`'s profile. A
  relay that had restarted would have to decline one booking for every route, and could not forward the letter on it.
- **Parts outside the garbage collector.** They are in cycles with their station, so a sweep would leak every simulation.
- **Fewer page faults for traces.** No fault handler was among the 30 busiest kernel functions of a steady `run`.
- **Fewer message-hops.** Each kind carries a Rule or a second route, so this needs the models first.

On the small mesh, `run` now spends 49% in the kernel and libc, mostly on waking and on datagrams. The rest is flat. Its
largest items are first touches: of a free block (4%), of an event (2%) and of its part (4%).
