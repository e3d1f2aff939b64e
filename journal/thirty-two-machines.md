# Thirty-two machines

We wanted 460,000 audited requests a wall second from 32 machines of 8 cores, where the best had been 139,000. A power cut of two should change no figure, and stop the run for at most 10 s.
The machines and the method are those of [the entry on six](what-six-machines-lose.md). The network was `generate continental --scale 20`, with 18,400 nodes, which delivers 967,000 requests a simulated second.

## A first run

Alone, the 32 held speeds from 0.14 to 0.39 on `--scale 1`, for a sum of about 450,000. **So the target was above the roofline** before any machine had waited for another. Together they delivered 116,036, over 9 simulated seconds with two checkpoints.

Most had work for about half of the time. Two had work for 80% and 94% of it, and the hypervisor took 3.6 and 3.8 of their 8 cores. One of those had only half the usual number of nodes, which did not help: [a node waits for its core at every turn](moving-nodes.md#on-real-machines), however few there are.
The rule for moves asked for none in those 80 s.

### Crowded machines rest from the start

A second run left out by hand the five machines that had lost most to the hypervisor. It delivered 151,229, at a speed of 0.16 to 0.19 where the first had held 0.13 before its first checkpoint. Two others then lost 2.0 and 2.6 cores.

The made-up work can see such a machine, by the CPU time that it gets. In five measurements of a second each, the two worst got 50 to 89% of their cores, and a third 58 to 85%. Twenty-seven got over 90% every time.
So a host now reports that share. Up to one machine in eight rests from the start, if it got less than 0.88 of the median. It is taken in after five minutes, like any that rests. The measurement takes 50 ms for each machine, from 0.35 to 1.5 s.

We first thought of resting whichever machines measure slowest. But a lab's older machines are slow without being crowded, and a smaller share suits those.

### Quick moments

Several machines measured 60,000 to 70,000 rounds a second, and 41,000 a few seconds later. Two that had been given a fifth and a third more nodes for such a moment set the pace for long stretches of the first run.
The six that had measured over 50,000 ran at 0.32 alone, against about 0.275 for those near the median of 39,500. That is a power of 0.4. Below the median, the power was about 1. The shares now use these two.

## Where a recovery's time goes

This is a power cut of one of six machines with `--scale 4`, so with about as many nodes on each as the 32 have. It stopped the run for 18.6 s.

| Step | Wall s |
|---|---|
| The leader finds the machine lost, and draws new borders | 2.3 |
| Each host moves its write log into the ledgers, and fetches its new nodes' files | 1.8 to 2.8 |
| The shard makes its planner | 0.3 |
| It cuts the traces and ledgers back | 2.5 to 5.2 |
| Once all have done that, the nodes are forked and load their checkpoints | 4.1 to 7.1 |

The cutting had eight threads, for its syncs. But most of it was unpacking each ledger's last writes, in Python, so seven cores were idle. It now has a process for each core.
Forking as many nodes afresh takes 2.3 s on a quick machine and 5.8 on the slowest, so loading adds about two. The loader is `pickle`'s own in Python, since only that one's instructions can be restricted. We did not change it.

## The last runs

These were on 32 other machines, at 51c29fc2, with default options and 9 simulated seconds. Their rates alone added up to 398,526. In each run one machine rested from the start.
For a power cut, machines 7 and 20 were cut off and then lost their power, a few seconds after the first checkpoint counted.

| Run | Requests a wall second | Stopped for, wall s | Recoveries |
|---|---|---|---|
| Unbroken | 135,588 | | |
| A power cut | 69,751 | 27.8 | 2 |
| The same, with the longer wait below | 67,218 | 18.5 | 1 |

All three delivered 8,725,104 requests, with no violation and nothing unchecked. Their summaries differ only in wall times, CPU time, memory, the recoveries and how far the live audit had got. **So the figures held, and both the rate and the 10 s were missed.**

**The rate** is 34% of the sum alone, where the first run had 26%. That is one run each, on different machines. No machine had work for more than 85% of the time, and eight lost over a core to the hypervisor.
Our reading is that the slowest changes from second to second. The slowest of 32 is 2.07 deviations below the mean, so even the 0.135 that we found for whole runs leaves 76% of what the large network and the helpers leave, or about 250,000.
Each checkpoint held all nodes for 3 to 5 s, and packing it took up to 9 s more of the slowest machine's cores. We did not separate these costs further.

**A slow start was taken for a loss.** A shard is first heard once its host has fetched its files and it has cut them back. One machine needed 10 s for that, which was just what the others bear of a shard that runs. So all began again.
With a larger network that could have gone on until the run gave up. They now bear 30 s until they have heard everybody. In that run the leader also changed while it drew the new borders, which cost 3 s. We do not know why, and it did not happen in the next.

| The last recovery, until | Wall s from the cut |
|---|---|
| The leader has lost the two | 1.7 |
| It has drawn the borders, and the hosts have the map | 3.8 |
| The last host has its files. The median needed 1.7 s. | 8.4 |
| The last shard has made its planner and cut its files back | 12.8 |
| The last has forked and loaded its 600 nodes | 18.8 |

Cutting back now took 0.7 s on the median machine and 1.3 at most, where the six had needed 2.5 to 5.2. Each later step waits for the slowest machine, and the slowest at fetching was the one that had rested: a recovery takes in every machine that is there.
Even the median machine needed over 13 s in all. So 10 s takes keeping the nodes that stay where they are, and not forking all anew.
