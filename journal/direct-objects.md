# Making objects without Python, and why the rate will not double

The aim was twice 0.3.0's requests a wall second. What was kept saves 3 to 5% of a run's CPU time.

## The limit

On 32 cores, commit deed4122 gave 47,500 to 52,800 requests a wall second in six quiet runs of `continental` for 7 s, and 31,500 and 35,100 in two on a busy host.
In five of the six, the cores were idle for 1 or 2% of the time, and in the kernel for 38 to 40%. So there is no waiting left to remove, whether for syncs or for neighbours.

| If this cost nothing | Requests a wall second | Share that is reached |
|---|---|---|
| All but a bare switch and three datagrams in each of the 282,000 turns of a simulated second | 155,000 | 33% |
| All but the kernel's present work | 130,000 | 39% |
| A process and a socket for each node, and the syncs. That is `sim` on the same 32 cores. | 81,500 | 62% |

Twice 0.3.0 is 80,000. So `run` would have to be as quick as `sim`, although the kernel has two fifths of its time.

## The problem

We took samples of `generate continental --scale 0.125 --seed 7` on four cores. Relays had 53% of them, sites 37%, and the host and the write log 10%.
Python's library had 12% and our allocator 5%. Of a relay's user time, 61% fell on 100 instructions, nearly all just after the first read of an object.
So we expected a fifth from fetching those early, and from cheaper allocation.

In a C loop with 29 processes to a core, a dependent read took 50 to 62 ns on a page of its own, 25 within a huge page and 12 on a neighbouring line. A jump to a new page of code took only 3 to 7.
That is why [laying out the code](a-cheaper-turn.md) had gained nothing.

## What each step gave

These were switched every 26 ms within one run, and are in e53de193. A cell has the microseconds of a relay's turn and of a site's. Like variants differ by about 2%.

| Variant | Run 1 | Run 2 | Run 3, with a huge page for every node |
|---|---|---|---|
| As before | 37.4, 155 | 41.7, 159 | 35.2, 143 |
| A: fetch the next free block at each allocation | 37.8, 154 | | |
| B: our classes allocate and free without Python, and a node's collector is not told of them | | 41.6, 160 | 34.0, 144 |
| **A and B** | 35.5, 149 | 40.9, 156 | 33.6, 142 |
| Those, and fetch all that an event points to | 36.1, 150 | | 33.8, 144 |
| Or the next event | 36.1, 149 | | 33.9, 142 |
| Or all that a map's value points to | 36.3, 151 | | 33.4, 141 |
| Or a map's value beside its key | 37.1, 154 | | 33.2, 140 |
| All four | 36.2, 151 | | |
| And, on waking, each free list's head and a line of each of 48 pages | 35.7, 151 | | |

So our guess was wrong for the third time: fetching along pointers gains nothing here, and was taken out. We think that the cost is the walk of the page tables, which a prefetch must wait for too.

To compare whole builds on a busy machine, we divided each part's samples by those in `send` and `recv`, which no step changed. That repeats to 1% on a calm day, and to 4% otherwise.

| Samples, with the sockets' as 1 | Sites' own code | Relays' own code | All |
|---|---|---|---|
| Small pages, three runs | 2.32 to 2.33 | 2.26 to 2.34 | 7.44 to 7.49 |
| A huge page for each node | 2.22 to 2.28 | 2.25 to 2.31 | 7.30 to 7.43 |
| And each node's objects start at another offset in it | 2.11 to 2.23 | 2.10 to 2.20 | 7.07 to 7.29 |
| Before, on a busier machine, three runs | 2.43 to 2.59 | 2.33 to 2.48 | 7.94 to 8.22 |
| **All that was kept**, in turn with that | 2.17 to 2.35 | 2.21 to 2.46 | 7.34 to 7.83 |
| Before, on a grid of 10 by 9, two runs | 2.72, 2.81 | 2.19, 2.34 | 8.66, 8.86 |
| **All that was kept** | 2.50, 2.56 | 2.08, 2.21 | 8.40, 8.59 |

Huge pages for all would add 1.5 GB. So only a node whose objects pass 1 MB gets one, which is a busy site, and `continental` took about 10 MB more.
Three steps were not timed by themselves: bytes in five sizes of block, a cache of where a msgspec `Struct` has each field, and marking mypyc's checks of indexes and large integers as rare.
`sim`'s traces are the same to the byte.

## What went wrong

The one comparison on 32 cores timed an interpreted build. Our own builds had left out `-Wall`, with which one generated line failed to compile, and the installation then falls back in silence.
Check `swapchain --version` before timing.

## What is left

A run of 7 s spends 1.35 to 1.5 s on stopping, and 1.35 on the audit. Moving the last lap of the write log is 0.5 to 0.8 s of the first, in threads that share the interpreter's lock.
Processes could share that, as they do for the traces. Under `sim continental`, planning had under 1% of the samples once the run had warmed up, so there is nothing to gain there.
