# Districts that wait less, and what is left to gain in a node

The aim was the rest of making the main job 1.6 times as fast as 0.5.0, and `sim` 1.7 times, by cheaper relays and sites.
**`sim` and circuits meet their targets. `run` misses its own, with and without loss.** The gain here came from `sim`'s borders. No step in the nodes showed on 32 cores.

## Where it stands

Commit 22cb70a5 and 0.5.0 (f01f8214) ran in turn on 32 cores, compiled. These are thousands of requests a wall second, in the order of the runs, and every audit was clean.
The host was overloaded in the first round, and less so in the second. The figures include [the mover's crew](the-mover-is-the-limit.md), from which `run` has most of its gain.

| `continental` | 0.5.0 | 22cb70a5 | Ratio of the medians | Target |
|---|---|---|---|---|
| `run` | 30.5, 35.5, 42.1, 44.3, 46.3 | 41.9, 56.9, 60.8, 64.5, 65.7 | 1.44 | 1.6 |
| Its whole command, s | 17.8, 16.9, 14.1, 13.4, 12.7 | 13.3, 11.1, 10.7, 10.1, 10.0 | | 9 s |
| `sim` | 60.5, 79.1, 83.3 | 150, 177, 182 | 2.24 | 1.7 |
| `run` for 5 s with 1% loss | 36.8, 43.9, 42.4 | 54.0, 57.4, 59.9 | 1.35 | 1.5 |
| `run` for 4 s with swaps of 0.5 | 4.98, 5.98, 6.18 | 2.22, 9.46, 9.66 | 1.58 | 1.3 |
| `run` for 5 s on `generate continental --seed 8123` | It refused the input | 67.0, 74.7, 79.4 | | 1.5 |

The 2.22 is from the overloaded round, and we do not know that this is its only cause. The new version had generated the last network, which the old one should have done.

With the relay and the site that have the longest traces both killed for a second at 6 s, `continental`'s p99 wait is 789 ms, against 760. That is one run of `sim`, and no step here changes it.

## `sim`: the districts waited for each other

A profile of four districts was flat, except that about a seventh of it was waiting. So we looked at the samples in the order of time, and not by function.
That showed stretches of 20 to 38 ms in zlib and SQLite at every meeting, which together were 11% of all samples.

With 32 districts and a meeting every 0.2 simulated seconds, a district saved its ledgers for 2.3 ms on average, but the slowest took 16 ms, and all waited for it.
Over the whole run the busiest district saved only 1.75 times as much as the mean. So most of the loss came from each meeting having another slowest district.

These are thousands of requests a wall second of `sim continental` on 32 quiet cores, in three rounds in turn. The host was busy during the first.

| Build | Runs | Median | The whole command, s |
|---|---|---|---|
| Before | 112, 108, 126 | 112 | 7.0 |
| Pipes in shared memory, read after every 4 turns | 152, 150, 156 | 152 | 5.9 |
| And all districts save at the same meetings, in lots that fill a pack | 158, 170, 169 | 169 | 5.8 |
| That, but neighbours are told after every turn | 171, 166, 171 | 171 | 5.7 |
| Or after every 16 turns, as with sockets | 162, 173, 175 | 173 | 5.6 |
| Or with a meeting every 0.6 wall seconds, in place of 0.2 | 162, 188, 182 | 182 | 5.5 |
| Or with 64 KB of buffer for each trace, in place of 16 | 150, 178, 188 | 178 | 5.7 |

The second row also has the smaller steps below. The third row flatters a little, since what is still unsaved when the window ends is saved after it. Its whole command hardly gained.

**Pipes** were the large step, and [we had decided against them](sim-on-every-core.md), since a district is never killed and sockets needed no new code.
On four cores the sockets had only 5% of the samples, so we expected at most 12% from them on 32, and the rest from neighbours hearing sooner. That guess was wrong: how often they are told makes no difference.
So the gain lies in the sockets themselves, which 32 districts use far more, with more borders each and between cores that share no cache. We did not profile that.
A pipe also has no longest datagram, so the cutting of batches is gone.

A team now meets every half second. That is also how long Ctrl-C may wait. The larger buffers were left out, since 60,000 nodes would pay 3 GB for them.

## `run`: nothing large is left in a node

These are shares of the samples in the nodes' processes, on `generate continental --scale 0.125 --seed 7` with four cores, after all steps.

| | % |
|---|---|
| The protocol, the device and the bounds | 42 |
| Handing the core on: futexes, the dispatcher, and waiting for work | 23 |
| Sending and receiving | 18 |
| The event queue and the codec | 6 |
| Python's library and the allocator | 4 |
| Traces' files, page faults and the rest | 7 |

No instruction of ours has more than 0.53% of a run. The sixty largest have 10% together, and nearly all are the first read of an object, of a hash table's key or of a free block.
A turn reads about 250 lines that its core has lost since the node's last turn, because 28 other nodes have run in between. [Fetching them early lost](shared-machinery.md), so only fewer lines would help, and no single object has more than a few of them.

| Step | By itself |
|---|---|
| Seven choices between an `i64` and a constant, or assignments to `_`, that made a Python object; a request's bases as numbers; a copy of a list at each event of a circuit's queue | They had 1.5% of the nodes' user time. With bytes for the history, which a clean run does not use, `run continental` for 7 s gave 53.9, 57.1 and 54.0 thousand, against 53.0, 54.7 and 56.9: no gain that 32 cores can show. |
| A lossy link keeps its history as bytes, on two pages that take turns. **It was taken out.** The commit is "Keep a lossy link's history as bytes". | Keeping and freeing the objects had 5% of a lossy run. In five runs in turn, the nodes' samples over the relays' kernel samples were 3.47 (3.37 to 3.79) with it, and 3.62 (3.44 to 3.69) without. On 32 cores it gave 49.8, 57.8 and 61.6 thousand, against 54.0, 57.4 and 59.9. |
| A circuit's table of halves grows by `append`. With a second reference to it, a `vec` that grows counts a reference to each item, and those are cold. | The table and its halves had 1.67% of a run with swaps of 0.5, and then 1.36%, in one run each. |
| No huge page for a busy site. Making one stopped it for 6 ms on our virtual machine. **Not adopted.** | 54.7, 59.4 and 55.7 thousand, against 53.9, 57.1 and 54.0. That is within the range, and was before the mover's crew. |
| A trace is mapped 256 KB at a time, in place of 64. **Not adopted**, since every node would reserve that much disk. | 54.6, 56.0 and 58.9 in the same rounds, and a whole command 0.4 to 0.6 s shorter. A window that grows with its trace is worth trying. |

A script found the first row: for each function that the profile names, it lists the calls of Python in mypyc's C, with their lines.
After each step, `sim`'s traces were the same to the byte: plain, with 1% loss, with loss, duplicates and jitter, with swaps of 0.5, and with a kill.

**Not built.** Timers as numbers and pooled roles would only move a miss, as [their](shared-machinery.md) [journals](slim-roles.md) say.
Exact promises for each link would leave 237,000 of 282,000 turns in today's order. Handing on and the sockets are 41% of a node, so we estimate 7%, for a rule whose mistakes give wrong results.
A booking carries its table over every hop, and copying that is about 1.3% of the user time. Leaving it out would need each link to know what its neighbour remembers.
With swaps of 0.5, relays spend about 3.5% of the user time on making plans from tables that they have not seen lately.

## The roofline

No step changed the 282,000 turns of a simulated second, so nodes that did no work would still deliver [223,000 requests a wall second](where-the-time-goes.md). The median run reaches 27% of that, and the best 29%.
In one run of `benchmarks/timeline.py`, the 13 simulated seconds took 5.6 wall seconds. Programs had 48% of the cores, the kernel 46%, and 6% were idle. So little waiting is left, though the kernel's share includes cores that look for work.

| If this cost nothing | Requests a wall second, from 60,800 |
|---|---|
| The idle 6% | 65,000 |
| That, and all our own code, with the kernel as it is | 132,000 |
| A process and a socket for each node, and the syncs. That is `sim`. | 177,000 |
| All but a bare switch and three datagrams a turn | 223,000 |

A ratio of 1.6 is 67,400, which needs a tenth less time. That is a fifth of our own code's, or a quarter fewer turns, and we found no step of that size.
What stands between `run` and `sim` is that each turn begins with a switch of processes and cold caches.

## Numbers that could wrap

An identity [had wrapped before it was checked](bugs/old-clusters.md), so we looked for others. We read every shift, and every product with a node count, in the protocol and the engines.
We also compiled with GCC's check for signed overflow, and ran 400 drawn lines under `sim`. Their times were stretched by up to 10^8, they began as late as a scenario allows, and up to five keys stood at their limits.
The loader refused 45, and 10 were still going after 12 s. Another 34 cases sent a client's most extreme terms just before the clock's end. None overflowed.

**The first 260 cases proved nothing.** mypyc does its `i64` arithmetic unsigned, so the check never fired, not even for the known bug. We noticed only because we tried that bug last.
The generated C had to be rewritten to signed arithmetic, with shifts as products. The known bug then showed.

A program cannot push a cluster's clock past its end with `sleep`, since `up --speed auto` goes at most 20 times as fast as real time.
