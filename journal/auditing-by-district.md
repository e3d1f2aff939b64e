# An audit whose rows stay on their machine

**Problem.** With a network that grows with the machines, the audit took longer on 16 of them than on four. We read the code for whatever
one host does in proportion to all of them.

| What grew | Change |
|---|---|
| A chain's bucket was a hash, so all but one row in N crossed the network. Every host served them from one Python process. | A chain goes to the machine of the site that made it, and a ledger to that of one of its ends. |
| Each worker asked every host for every bucket and table. With the live audit's 2,358 buckets for 40 machines, each host would have answered over 10,000 requests a round. | Each phase first fetches an index from each host, and asks only those that have rows. |
| Each worker wrote a file for every bucket of every machine. | It now has rows for the buckets of its own machine and its neighbours only. |
| A round sent its waiting rows back to their nodes' machines, so that a lost machine takes only its own with it. | Keepers copy those rows anyway, so under them the rows stay where they were reduced. |
| Every host sent the leader its copy of the audit's checkpoint, and the leader decoded them all. It sent that and all trace states to every host. | All these are compressed, and equal copies are decoded once. |
| In a recovery every host fetched every other's copy of that checkpoint, and used one. | It fetches that one. |

The districts are those of the first round, and stay in the audit's checkpoint. After a loss or a move the buckets are still dealt out in
equal ranges, so the work stays even and only more rows travel.

**A wrong guess.** We took the ledgers' open entries for some 50 MB of that checkpoint, and built a way to keep them with their
buckets. The whole file was 4.7 MB on `continental`, so that was taken out again before it was committed.

These were single runs on four virtual machines of 8 cores, whose speed varies by a fifth. We did not time the changes one by one.

| | Before | After |
|---|---|---|
| A live round of `continental`, wall s | 19 | 10 to 12, of which 2.4 were the sending back that was dropped afterwards |
| The last audit of 4 simulated seconds of the fourfold network, with four hosts on each machine | 6.5 | 5.7 |

Each phase still starts a new process on each host, which takes about 0.3 s to load its modules. Starting those ahead of time was not built.

## Start-up

Each host still does some work for the whole network. These are CPU seconds for `generate continental --scale 10` on 40 machines.

| Step | Seconds | Without the garbage collector |
|---|---|---|
| Reading the scenario | 0.55 | 0.49 |
| Estimating the loads | 1.76 | 1.16 |
| METIS | 0.16 | 0.17 |
| The planner, the clients and the rest of the host | 1.03 | 0.70 |

So a generation's host now runs without the collector until it is made. The rest grows with the network and not with its square. Each host
could estimate the traffic of a share of the sites and offer that to the others, for about 0.7 s more. That was not built.

Keepers and hosts are fully connected, so each has work in proportion to the machines: two reports a second from each keeper, and at most 200
heartbeats. Finding who hears whom took time with their square, 20 times a second. It now first looks whether everybody hears everybody.

## No host asks all the others

Two steps were still all-to-all. In each later phase, every shard asked every other for its index. And every shard fetched every other's table of least delays.
Now a shard's answer to a phase has its index, and the leader tells each shard who holds the buckets that it is about to read. An end's least delays go only to its own district and those of its peers.
A chain that needs others has them searched for, as before.

| The last audit of 24 hosts on four cores, for 0.3 simulated seconds of `continental` | Before | After |
|---|---|---|
| Connections | 1,958 | 475 |
| Requests for an index | 1,104 | 0 |
| Requests for least delays, and their MB | 552, 14.4 | 196, 4.0 |
| Requests for other rows, and their MB | 1,411, 10.5 | 1,161, 10.5 |
| CPU s of the second and third phases, in all | 18.1 | 7.2 |

These were single runs under different loads, and the hosts placed the nodes a little differently.
The rows that remain follow the map: with routes of up to 16 hops, a district of 38 nodes shares chains with about eight others.
The leader still sends every node's trace state to every shard, since any chain may have met a node that restarted.
