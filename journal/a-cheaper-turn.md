# A cheaper turn

The aim was to halve the cost of a node's turn under `run`. It was missed: what was kept is worth about a tenth.
This entry is mostly about what does not work, and how to measure on a machine whose speed drifts.

## The problem

`continental` takes 282,000 turns a simulated second, and a turn costs 62 to 67 µs on 32 cores. The least number of turns is 266,000:
one for each node and round trip of its tightest link, added up from `links.csv`. Cores spin for only 1 to 3% of the time. So neither
fewer turns nor a better order can gain much, and the cost of a turn is the whole problem.

| Share of all samples, with callees, on 8 cores | % |
|---|---|
| Handling events: the protocol, the queue and encoding | 34 |
| of which page faults of traces | 3.5 |
| Sleeping and waking | 22 |
| Reading the inbox, of which the kernel has 10 | 17 |
| Sending | 11 |
| Bounds and counters | 7 |
| The write log, the host, and the kernel's own threads | 9 |

## How to measure

Whole runs of one build differed by a factor of two within two minutes, also on a machine that ran nothing else of ours. Three runs of each of
seven variants said nothing at all: the old way gave speeds of 0.79, 1.11 and 1.46, and one new way 1.49, 1.50 and 0.99.

What worked was to switch *within* one run. Either each turn draws its variant and adds its own clock ticks to that variant's sum, or the
host changes the variant every 0.1 to 0.2 s and adds up simulated time. The first resolves 0.5 µs, and the second about 4%. For what cannot
be switched, half of the nodes get it in one run and the other half in the next, and the two ratios are averaged. The machines have no
hardware counters.

## Prefetching: my main idea, and it failed

I single-stepped some relays and decoded every address. A turn touches about 125 pages of code, 73 of them ours, and 60 pages of data
that are the same in every node. In a C loop with 29 processes on each core, that is where the time goes:

| A loop's turn follows 600 pointers | µs of user time |
|---|---|
| on 150 pages | 66 |
| with one prefetch for each page first | 40 |
| with all 600 lines prefetched | 13 |
| on 10 pages | 35 |

So I expected a third of the turn from fetching everything at once, as it starts. These are real turns of relays and sites, with
their system calls, on 32 cores (738d631). The two other runs differed alike.

| Prefetched | Relay, µs | Site, µs |
|---|---|---|
| Nothing | 49.9 | 120.7 |
| The node's first 16 KB of objects | 49.0 | 120.3 |
| Every block that was allocated or freed in the last 4 to 8 turns | 49.7 | 122.3 |
| Its own and its neighbours' lines of the bounds | 49.6 | 121.0 |
| All three | 48.4 | 121.2 |
| And what its first objects point to outside its region | 50.2 | 125.4 |

In an earlier try, on ten busy cores, prefetching all 124 code pages and 145 lines of libraries' data took a relay's user time from 51.2
to 49.7 µs, and adding its first 80 KB to 46.7. Three percent does not pay for a bitmap in the allocator, so none of it was kept.

I do not know for certain why the loop misleads. It is one chain of dependent loads, where real code overlaps its misses already. A
prefetch also cannot fill the instruction TLB or the branch predictor, and a turn runs about 800 lines of code, most of them once.

## Districts

Each core starts with a METIS part of the map. A core with nothing to do takes the ready node that would gain the most links within one
core, and keeps it. That balances the load along the borders, with no estimate of it. Speeds within three runs (85f64d6):

| A core with no work | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| takes the earliest node of all, from random homes, as before | 1.54 | 1.68 | 1.51 |
| **takes from its border, and keeps the node** | 1.60 | 1.89 | 1.51 |
| keeps it only if it has a neighbour here | 1.53 | 1.93 | 1.49 |
| keeps it only if that cuts at most one more link | 1.66 | 1.87 | 1.50 |
| first waits 30 µs for its own nodes | 1.50 | 1.60 | 1.46 |
| first waits 100 µs | 1.18 | 1.57 | 1.33 |
| never keeps it, and waits 30 µs | 1.23 | 1.73 | 1.38 |

That is 0 to 12%, and never a loss. The simplest of the three best was kept. Waiting always lost.

## Orders of turns: nothing

Sites first, sites last, the most recently run first, the least recently run first, and never taking another core's site were all within
4% of earliest first, in either direction, over three runs (4f5ef16). None changed the number of turns by more than 3%.

## Small things that were kept

| Change | Gain by itself |
|---|---|
| `recv` until empty, in place of `recvmmsg` with two buffers a datagram | 14.5 to 13.6 µs a turn, switched within a run. It is also less code. |
| A trace's next 64 KB is written as zeros, and not faulted in page by page | 200 to 270 µs a window became 80 to 90, in a loop. That is under 1% of a request. `MADV_POPULATE_WRITE` gained nothing. |
| A node with one thread keeps the interpreter's lock, and sleeps on a bare futex | Not timed by itself. The functions that it avoids had 3% of the samples. |

Stream sockets, reading an exact count of datagrams, and pipes were tried in the C loop. Only pipes were clearly cheaper, by about half of
the datagrams' cost, and they are not sockets.

## The allocator, by itself

`_allocator.c` had never been timed alone. It stays.

| CPU time | With it | Without |
|---|---|---|
| `sim continental` for 3 s, side by side, twice | 29.5 and 28.0 s | 36.9 and 34.0 s |
| Relays under `run`, by halves | 0.91 | 1 |
| Sites likewise | 0.93 | 1 |

## Laying out the code, and cheaper fences

The hundred hottest compiled functions are 102 KB, and lay on 100 pages. So I expected 5% from putting them side by side. A turn also passes
about twenty memory fences, each a call through Python, and those had 2.5% of the samples.

Two builds cannot be switched within one run. So both ran at once, each on four cores of a machine of eight, and swapped cores for the next pair.
The load was `generate continental --scale 0.125 --seed 7` for 6 s, which has 29 processes to a core as the main job does. Eight machines
did that at a time. One pair differs by about 12%, so it takes a hundred pairs to resolve 1%. The table has the geometric mean of the wall rates' ratios.

| Change, by itself unless it says "and" | Pairs | Ratio, with a standard error of 0.01 to 0.02 |
|---|---|---|
| Profile-guided compilation, trained on that `run` | 68 | 1.06 |
| The same, with all untrained code compiled for size | 20 | 1.02 |
| The 521 sampled functions in order of heat, by a linker script | 76 | 1.01 |
| That, and no alignment of jumps, and more inlining | 76 | 1.05 |
| Fences compiled inline, and those that only keep an order left out on x86 | 126 | 1.01 |
| That, and 309 functions marked as hot (3af106e) | 126 | 1.00 |
| That, and no alignment of jumps | 78 | 1.01 |
| That, and more inlining | 78 | 1.01 |
| Inline fences, no alignment and more inlining, with no list of functions | 78 | 1.00 |
| The C library without AVX-512, so that a switch has fewer registers to save | 20 | 0.98 |

The 1.05 did not come again in the two rows that should have repeated it, so I take it for chance. The fences' samples were stalls that moved to the next
instruction. All of it was taken out again in 0723933.

With the run folder in memory, where a sync costs nothing, the ratio was 1.06 over 58 pairs. So that is all that a better write log or trace could gain.

Of the code's changes, only the profile gains. I did not keep it. A profile fits one compiler and one version of the source, so it cannot be shipped: the build would have to compile
twice, with a cluster of real processes running in between. That doubles every installation's time and gives it a new way to fail, for less than two runs differ by.

## Why no more is to be had

A request takes ten turns. In `sim`, with no socket and no switch, the events of one turn cost about 22 µs. The kernel's floor is 20, and the bounds and the codec take
about 8. So a turn with everything as warm as in `sim` would cost 50 µs, against today's 65, and twice the rate needs 32. The rest would have to come from fewer turns.

A node's turn cannot be longer than the round trip of its tightest link unless its neighbour can promise silence beyond its next event. It cannot: a link carries a message
every 2 ms on average, and a relay answers a booking or a herald at once, on the link that it came by. Sending only at fixed times would lengthen the turns, but every
hop would then wait, and the leases have no time to spare. Running ahead and undoing would need a copy of a node at every turn.

Holding a batch back on a link with time to spare would save about 6% of the datagrams, on paper, which is under 2% of the time.

## Figures of 0.1.0 that were not measured again

They are of commit c408478 unless they say otherwise, from `benchmarks/figures.py`.

### Other loads

Figures are requests per wall second unless stated. `busy` and `storm` drew a new seed for each run.

| Part | Load | Result |
|---|---|---|
| `run` | `uniform20` | 31,933; 41,738; 33,939 |
| `busy` | A new network where one site is an end of a quarter of all clients | 45,107; 30,597; 43,015 |
| `storm` | 40 relays and 5 sites killed, paused or wiped, a partition, and 1% loss | 11,366; 10,182; 11,816 |
| `idle` | One client | Speed 27; 36; 37 |
| `demo` | The default scenario on two cores | 2.05; 1.55; 1.76 s |
| `kill` | SIGKILL to the busiest relay, once | 92% of the earlier rate over the next two seconds |
| `pause` | SIGSTOP to it for a second, once | 85% likewise |

The storms left 80, 79 and 127 pairs one-sided, with about 298,000 requests delivered in each.

`soak` held real time for 90 s with `--drop-traces`, in one run of 2.3 million requests. Its memory rose throughout: the medians
of its fifths were 3.08, 3.20, 3.39, 3.49 and 3.72 GB. The folder peaked at 6.1 GB and ended at 1,838 bytes a request.

### A larger network, and four hosts

These are of commit 645ca2f, where one host delivered 17,536, 41,649 and 46,102 requests a wall second. Other tenants slowed that
series' first round.

| Script in `benchmarks/` | Setting | Per wall second |
|---|---|---|
| `growth.py run --scales 10` | 9,200 processes, up in 14 s, taking 30 GB | 34,414 |
| `hosts.py 4 0 continental` | Four hosts of 8 cores on one machine | 21,646; 29,404 |
| `hosts.py 4 2 continental --set duration_ms=5000` | The same, with 2 ms more round trip | 19,913; 24,095; 22,155 |

[Machines](../docs/machines.md) covers separate machines.

