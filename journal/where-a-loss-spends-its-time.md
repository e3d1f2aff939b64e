# Where the silence after a machine's loss goes

**Problem.** We wanted bystanders silent for at most 2 s, or 3.5 if the leader was lost, and moved sites for at most 6. [On four busy cores](following-the-map.md#what-a-loss-costs) they were silent for 2.2 s, and 10 to 15.

**Method.** Five hosts of `generate continental --scale 0.25` ran on one machine, with the built-in load. A client asked each of the 30 sites twenty times a second, and one host was killed.
We logged each step of the heirs. These are wall seconds from the kill, in one run each.

| Until | 32 quiet cores | 4 busy cores, at -O1 |
|---|---|---|
| The map has the shard as away | 1.4 | 2.4; the leader was lost |
| The heirs begin, after a wait of 4 s | 3.9 | 4.2 |
| They have the ledgers | 4.4 | 6.6 |
| Their nodes have started | 4.6 | 9.6 |
| They serve | 4.7 | 9.8 |
| Their sites have reconciled, and answer | 5.4 | 15.8 |

So the long silences were the cores'. With enough of them an heir needs 1.5 s, and the rest is the wait.

## Two changes

**Half a second in which nothing happened.** Most bystanders answered after 1.5 s, but a few only after 2.0 or 2.1. We first suspected the replacement of a holder, which was over by 1.2 s.
Logging each shard's time showed all of them idle from 1.65 to 2.1 s. During the stall each limit had run 50 ms ahead of its nodes, and the pace had been set back to the nodes.
They reached the limit at once, and then waited for the pace to get there too. The pace now never lies behind the nodes.
With `--scale 0.1` on four cores, the last bystander then answered after 1.6, 1.7 and 1.6 s, where it had taken 2.1.

**The default wait.** Each row has the range of the longest silence of any site, on the quiet machine. The first two are nine kills each at commit 9a47692a, and the last is six at 5ccf5cc1. No verdict was lost.

| `--take-over-after` | Bystanders | Moved sites |
|---|---|---|
| 4 | 1.5 to 2.1 | 5.2 to 6.4 |
| 2 | 1.5 to 2.1, and 3.1 once, when the leader was lost | 3.3 to 4.1, and 5.1 then |
| 3, with the pace mended | 1.5 to 1.6, and twice 2.4 or 2.5 | 4.0 to 4.5 |

Those two are as long as a leader's loss takes, but we did not note who led.

We chose 3. A wait of 2 is quicker still, but leaves only half a second in which a machine that has stalled can come back to its own nodes. After that it is a spare, and the cluster is slower until somebody restarts it.

Starting the heirs' nodes during the wait would save 0.8 s on the quiet machine, and was not tried. Nor was `continental` measured on real machines.
