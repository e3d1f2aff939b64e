# Why a checkpoint took so long to count

This replaces the copies and the interval of [recovery](recovery.md).

**Problem.** A loss on four real machines did 55 wall seconds again, and we wanted 30 at most. Checkpoints were to cost 3% at most.

**Method.** An import hook logged the wall and CPU time of some twenty functions, on four virtual machines of 8 cores that ran
`continental` at a speed of 0.6 to 0.9. `perf` ran on one of them. Those machines change speed by a fifth within seconds.

## Where the time went

| Step, for 20 wall seconds of the run | Before | Now |
|---|---|---|
| The nodes stand still | 0.25 s, and 0.7 to 1.1 s the first time | The same |
| The host syncs 460 files | 0.45 to 0.6 s | Not done |
| The keeper packs | 0.3 to 0.4 s | 0.6 to 1.7 s |
| It fetches two parcels | 4.8 to 6.9 s | 1.3 to 2.0 s |
| From the start until it counts | 7.6 to 9.9 s | 2.9 to 4.8 s |

**The interval was set by the first checkpoint.** That one costs three or four times as much as the others, since each node then copies the
pages that it shares. Fifty times its cost was 46 s. We had concluded that no interval could give both 30 s and 3%, from that one figure. On several
machines the interval is now 24 s, unless holding the nodes would take a tenth of the time.

**Copying cost more than saving, and was never counted.** Each machine sent 370 MB and received as much. That took 3.6 CPU s in the keeper, and about half
as much again in the network and the kernel's writers, against 0.8 s to save the nodes. The profile had no peak: TLS, Python, and clearing new pages for the cache.
So only fewer bytes could help.

| Option | Ratio | MB/s | Verdict |
|---|---|---|---|
| Compress for the wire only | | | Each byte would be compressed twice, and still be written out twice in full. Not built. |
| zlib, transposed | 4.0 | 89 | It costs what it saves, as we had found before. With run lengths only: 3.8 and 117. |
| Blosc with LZ4 | 2.6 | 987 | By the measured cost of a byte, about equal overall. Not built. |
| Zstandard, level 1 (54ccea9) | 3.7 | 246 | On the real machines, 4.7 and 232. |
| The same, with each record's bytes transposed (chosen) | 3.9 | 331 | There, 5.2 and 326. Differences of the times gave 5.6 and 295. |

A keeper now compresses each checkpoint's new bytes once, into a bundle for each kind of file. The holders store the bundles as they come,
so they sync a dozen files and not 460. The bundles are also the machine's own durable copy, so the host syncs nothing and no hard links are needed. A keeper
that has not restarted still trusts the files in its folder, and expands only those of nodes that are new to it.

## What it costs now

We read the cost off the simulated time itself: what the six seconds from a checkpoint's start lost against the twelve around them.
Six checkpoints gave 1.4, 1.2, 0.8, 1.5, 0.6 and −0.4 s. The mean, 0.85 s, is 3.5% of 24 s, with an error of over one point. The CPU time alone would explain
0.55 s. Packing with eight threads and with one, in turn, made no difference that we could see.

A lower priority for the keeper would let it use the gaps between turns. It was not tried: a starved thread that holds the interpreter's lock would
silence the keeper, and the others would take that for a loss.

## The first checkpoint's memory

A relay takes 441 page faults in its first save and 15 in later ones. We guessed that they were the names of fields, whose counts of references `getattr` writes.
Reading each field for all objects of a class, through its descriptor, left 385. That was kept, and saves 0.3 GB of 1.5 on `continental`. The rest has no single
cause: about 75 pages of the saver's own tables, 70 of its code and 35 for naming classes. Saving a node once before the fork would spare 45 more, and was not built.

## Two differences from `sim`

**`messages_per_request`** was blamed on recoveries, and on the engines' stopping at different times. But an unbroken `run` differed too, and from one
time to the next. A needless repeat is counted as it is read, and a node that is killed may or may not have read it. Senders now do the counting.
We took the rest for a matter of nodes that stay dead, until the third run with random faults differed by 48 messages in 1.7 million: on a lossy channel a few
follow the last answer. The engines cannot cheaply stop at one time, since each host knows only of its own nodes. So both note their counts at the same steps of
the drain, and the figure is that of the first step at which all clients had their answers. Rounding it would still have differed in one run in 25.

**A death shorter than a link's delay.** We had called this a limit of `run`, but `sim` had it too. A neighbour may be a link's delay ahead
of a node. If that node dies unforeseen and is back sooner, the neighbour has already sent to the old incarnation what the new one should get.
The dying node could have put such messages back in its inbox, but not in order with those that arrive meanwhile. So the neighbours of a node
with such a fault now stay within the length of its death. That slows only those scenarios. The host also took the end of the node's last turn for the time of its death.

## Runs with random faults

`benchmarks/random_losses.py` found the 48 messages above in its third run. The next series had twenty runs of a tenth of `continental` on five hosts, and all gave
`sim`'s figures but one, in which a host aborted with a double free after it had saved the summary. Its threads were calling peers that had just left, and we take it that
OpenSSL's exit handler freed what they were using. A host that a launcher starts already left without those handlers, and `swapchain host` now does too.
After that fix, twenty runs of a twentieth of `continental` with 1% loss all gave `sim`'s figures and traces. They ran four at a time on a busy machine, and four of them were started again after our time limit had cut them off.
