# Less cold memory in a turn

Five steps together save about 13% of the CPU time of `run continental`. We had hoped for 30%.

## The problem

0.3.0 delivered 19% fewer requests a wall second than 0.2.0. Counts of `sim`'s instructions cannot show a cost that only `run` has, so we did not bisect.
We took call stacks of `run` on `generate continental --scale 0.125 --seed 7`, which on four cores has 29 nodes to a core, and charged each sample to the nearest compiled function.

| Share of all samples | % |
|---|---|
| Sleeping and waking | 13.9 |
| Receiving, and sending | 9.4 and 6.7 |
| Allocating and freeing objects, partly within the row above | 9.7 |
| After each durable write: two `stat`s, and opening, writing and closing the site's note | 8.4 |
| Finding a request's route set, through tuples | 2.3 |

The fourth row came with the fix for [a disk that is really lost](bugs/really-lost-disk.md).

## What was kept

The figures are from six rounds of `run continental` for 8 s on 32 cores, each with a new seed and the builds in a random order. The machine's host was overloaded, so rates ran from 8,300 to 21,500.
CPU time is that of the whole command. Each cell is the gain over the row above: the median, and the range.

| Step | CPU time | Rate |
|---|---|---|
| The mapped note (5f85ef3b) | 1.05 (0.88 to 1.09) | 1.00 (0.61 to 1.16) |
| Direct calls, waiting batches, passing on as bytes and borrowed fields (73701e42) | 1.08 (1.05 to 1.18) | 1.15 (1.02 to 1.45) |
| A short prefetch, and keeping the note's mapping | 1.02 (1.00 to 1.16) | 1.03 (0.94 to 1.47) |
| **All of them** | **1.15** (1.10 to 1.29) | **1.12** (0.96 to 1.55) |

**The note.** It is mapped, so renewing it takes no system call. Under `run` the site checks its files four times a second. Nobody outside is told of a write there, so a deletion that is noticed a little later
is like one that happened a little later. Under `up` every write is still checked. At first each check mapped the note again. With all of `continental` on four cores, a site has few writes between two checks, and the note then still cost 3%.
The price is that emptying the note during a `run` now ends the site's process, which is started again.

**Direct calls** (e3707696). Fences, sockets and the dispatcher are C functions to mypyc, and a batch is sent from its writer without a copy.

**Waiting batches** (e22bb364). A batch whose messages are in order stays as bytes, with one entry in the event queue. Each message is read when it is due, into the object that the last one freed.
Faults go by when a message was sent, so all batches are unpacked before a fault begins or ends. Channels with loss or jitter unpack at once, and gain nothing from this step or the next.

**Passing on as bytes** (198ab1dd). A relay copies a routed message from one batch to another, unless anything about it or its links is unusual. We had guessed a tenth.
But making, copying and freeing those objects had only about 3% of the samples. With the next step it gave 0.99 to 1.03 in CPU time on four cores, which we cannot tell from nothing.

**Borrowed fields** (3d1cc370). A store to a `vec` counted a reference, and for a mapped one that count has a page to itself. The build now leaves the count out for a `Final` field of an argument.
One such count had 0.9% of all samples. Without it, the same function still had 1.5% in place of 1.6%: the stall had moved to the next read in that part of the address space.

**The prefetch.** That showed that the first read in each part of the address space is what costs, up to a microsecond. [An earlier try](a-cheaper-turn.md) had fetched hundreds of lines.
Here each turn drew one of five lists, each with the one before it, and added its clock ticks to that list's sum.

| A relay's turn, µs | 29 nodes to a core, twice | 230 to a core |
|---|---|---|
| Nothing | 47.1; 53.1 | 66.2 |
| About 14 addresses, one in each part | 45.8; 52.5 | 64.6 |
| Types, and the neighbours' bounds | 45.9; 52.4 | 63.9 |
| The runtime's own objects | 45.6; 51.9 | 63.2 |
| Every link's objects | 45.5; 51.6 | 62.8 |

A list like the fourth row's was kept, without the addresses that only `/proc` gives. Making the system call inline gained up to 1 µs more, and needs assembly, so it was left out.

With these steps, `run` wrote `sim`'s records on 40 drawn scenarios with eight faults each.

## What was not kept

**Profile-guided compilation** (9b11c0d1). The build compiled with counters, ran three short simulations and compiled again. In the same six rounds that gave 1.03 (0.98 to 1.07) in CPU time and 0.96 (0.86 to 1.08) in rate.
A build on four cores took 208 s in place of 98.

| Also tried | Result |
|---|---|
| A huge page for each node's objects, or only for the sites', or for a part of the code | Within 3% of the controls, which differed by 6% |
| Prefetching the next free block; cutting small blocks 1 KB at a time; walking the free lists on waking | Within 4% of the controls, which differed by 2% |
| `O_DIRECT` for the write log | A median of 219 µs a sync, against 234 |
| A scheduler slice of 100 ms | 4.9 and 5.0 µs a bare switch, against 4.6 and 5.2 |
| Stream sockets | 11.6 and 12.0 µs a bare turn, against 12.4 and 13.6 |

Traces were left as they are: all their system calls and page faults are 1.3% of the samples. With the folder in memory, three of the six rounds gave 1.00, 1.22 and 1.49 times the rate. So on a starved host the wait for syncs matters, and we did not shorten it.

Two ways to compare builds on a busy machine misled us. Two clusters that are stopped and continued by turns both run much slower than either alone, and that hides a part of any gain; the first two rows above were measured so.
Two that share their cores differ by 10% from pair to pair.

## The limit

`continental` puts a process to sleep 297,000 times a simulated second, which is 11 times a request. On the same 32 cores, a C loop that only switches among 928 processes and sends three datagrams took 22 µs a turn, of which the switch was 8.4.
That allows 132,000 requests a wall second. The run beside it reached 13% of that, and the best round 16%. In the first round the cores were idle for 38% of the time, and the host took another 11%.

On four cores, sleeping, sending and receiving are now a third of the samples, and no other function has more than 4%. The rest must come from fewer messages and fewer turns.
