# Auditing a long ledger in rounds

**Problem.** On two links, `simulate` took 4.7 GB for a million requests, of which the simulation needs 50 MB. The audit divides its work by ledger, and two sites have one.
The live audit began at 200 MB of one trace, but a round could still hold hundreds of thousands of its requests.

## The design

The [live audit's rounds](streaming-audit.md) already let go of each request that is over. So the checks stay as they are, and only the rounds' ends are new.
A round ends where the busiest site has 300,000 new records. That time is read from its trace, so a burst of load does not make one round larger than the others.
A finished run that has had no round gets them in a scratch folder, and keeps its traces. Its tables wait in a file, and are then written a part at a time.

| Risk | What we did |
|---|---|
| A round cannot judge a record that comes after its chain's horizon, nor know of a later excuse. | The result of rounds in a scratch folder stands only if nothing is broken, unchecked, missing or late. Otherwise the whole audit decides, with its memory. |
| A wiped disk no longer shows what it held at a round's time. | Such a run is checked at once, as is an interrupted one. |
| Each round carries all that waits, so one endless request would take quadratic time. | A round reads at least as much as it carries, and at least one horizon. Memory then grows with that request, or with the horizon of very long-lived memories. |
| `continental` would pay for carrying 7 s of rows. | A site may have 2,000 records for each node of the network. The busiest there has about a tenth of that. |

We audited 281 of the explorer's cases at once and in tiny rounds, with horizons of 1 to 3% of the real one. The rounds' result stood in 123, and 23 fell back.
The others had no rounds. All had the same summary, and the same bytes in both tables.

## Why memory still grew

The network is `generate chain --hops 2 --clients 64`, with a `duration_ms` of 80,000 and 800,000. The figures are the peak of the summed proportional set sizes of `simulate` and its workers, from one run each on four cores.

| MB | 100,000 requests | A million |
|---|---|---|
| Rounds alone | 422 | 753 |
| With the first three changes below | 363 | 522 |
| With live rounds of half the length | 361 | 258 |

The shorter run is audited in a scratch folder, and the longer by the live audit. `swapchain sim` took 377 and 281 MB. With rounds alone, `check` of kept traces took 357 and 451 MB.

- **The parent grew by 8 MB a round.** We blamed free pages of the heap, and the list of waits. Trimming the one and merging equal rows of the other left 313 MB after 24 rounds, for 324.
- **We then blamed Polars' allocator.** Writing the same tables 24 times by itself stayed near 115 MB.
- **The cause was glibc's heap for each thread.** `/proc/self/smaps` showed six of 17 MB. Each round made new threads to receive and to write its tables, and `malloc_trim` left their heaps as they were.
  The tables now come through the audit's files, and the calling thread writes them. After 16 rounds the parent had 143 MB, for 257.
- **In one process, each round's arrays stayed.** They lie in cycles, and `sim` runs without the collector. Workers had hidden that by ending. A collection after each round took a test of small rounds from 277 to 149 MB.

The million took 97 CPU seconds with the longer live rounds, and 109 with the shorter, on a busy machine.
