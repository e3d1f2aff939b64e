# What grew with the network

## The problem

A network ten times the size of `continental` should cost each node and each request what `continental` does. At
c4320e5, on 14 busy cores, it had not started after 166 s, and had by then taken 50 GB. We looked at each process's
private pages, page tables and open files, and profiled the fork server, `sim` and the running cluster.

| What grew | How we knew | Change |
|---|---|---|
| Every fork copied 19,600 descriptors, and every node closed them again. Each kept a table of 32,768, and 1,200 files of other sites. | Closing was 36% of the profile of the fork server and its new children. | The host holds the inboxes, and sends a child its own. |
| One process forked all nodes, and a fork copies the page tables of 68 MB. | The server had 36 CPU seconds after 45 s. | One more server for each 1,000 nodes, during the start only. |
| A site kept three search trees for each peer, each with arrays over the whole network. | Sites had 12 to 37 MB, against 5 to 9 on `continental`. | A tree is a hash table of what it has reached, and a node keeps 16. |
| The mover commits each lap site by site, with three syncs each. | The machine was 67% idle. | Up to eight sites at once, and laps of 64 MiB. |
| The cores' queues had 512 places, and the rest of the ready nodes were left to the kernel. | By reading; we did not time it alone. | Half a place for each node. |
| The audit had a cell for each site and node, which every machine fetched. | By reading. On a hub, its searches were the top of the profile. | Only the relays and peers that a site's search has found. |
| On a hub, `sim` looked through all links for the slowest neighbour once for each neighbour, and each route search went through all sites. | 12% and 10% of the profile. | One pass. A search follows no link to a site but the one that it seeks. |
| Each news of a broken link sent all of a site's unanswered letters again. | From 40 to 80 sites, half of them wiped, letters went from 53,000 to 343,000. | c1ad37f and d064e93: a blocked site affects only its own ledger. |

The new searches gave `sim` the same traces, to the byte, on `continental` and on both hubs.

## Descriptors

The limit here is 20,000 open files a process, and the host already had two for each node: its channel and its kill pipe.
The inboxes' two more did not fit.

- **An inbox is now one socket, connected to itself.** It takes nothing from any other socket, and like a pair it is
  free of the limit of ten datagrams that a named socket has.
- **One kill pipe serves all**, with a process group as its owner. [real-crashes.md](real-crashes.md) feared that old
  kernels signal all readers when one closes. That concerns separate openings of a pipe, and here all share one. Job
  control is as it was for a host that leads its session, as every launched one does. A host that a shell has started
  may share its group with strangers, so its children get their own, and Ctrl-Z stops only the host.

On paper we also weighed a process that only keeps the inboxes, which would need a standby of its own, and `pidfd_getfd`,
which containers often forbid. A host still needs two files for each node and one for each site.

## A node's private pages

An idle relay had 2.4 MB of its own, whatever the network's size. We read that figure at each step of its start.

| Step | KB | Now |
|---|---|---|
| `os.fork`, whose hooks renew the locks of threads that the server does not have | 370 | The C library's `fork` |
| Making the array over which the trace is mapped | about 200 | Made once, before the forks |
| Planning an empty list of faults | about 100 | Skipped |

The rest is reference counts and caches, a page here and a page there. Mapping the server's heap from a file would let a
node give back the pages that end up unchanged, and would make a fork copy no page tables. We did not build it: the
target was met without.

## Wrong guesses

- We expected the map to be copied into each node by reference counts. A relay's private pages were the same at both sizes.
- Laps that grow with the sites (320 MiB) also ended the stall: 24,726 requests a wall second against 17,779. But a site
  that restarts reads the whole log, so that cost would have grown with the machine.
- One run reported 12.5 GB where its twin had 26.9. The periodic weighing had started just before the end, had found
  half of the nodes dead, and had overwritten the peak.

## The result

`benchmarks/growth.py run --scales 10` had 32 virtual cores that ran nothing else. Every run was audited, with no violation.
The share is of `continental`'s median wall rate in [the same series](hosts-on-one-machine.md#the-result).

| Commit | Per wall second | Share | Up in | Processes' memory | The machine's memory |
|---|---|---|---|---|---|
| d737035 | 34,753 | 88% | 13.5 s | 26.1 GB | 31.8 GB |
| d737035 | 36,214 | 92% | 10.0 s | 26.0 GB | 31.6 GB |
| 645ca2f | 34,414 | 83% | 13.8 s | 29.8 GB | 36.2 GB |

The last is 75% of the best run of its series, so the margin over 80% is within the noise. It delivered 391,418 requests a
simulated second, exactly as `sim` did. We did not find out which change added the 4 GB.

`sim` still grows faster than its work. These are its CPU seconds at 645ca2f, from `growth.py sim hub`, on a very busy machine.

| | Small | Tenfold | Requests | CPU time |
|---|---|---|---|---|
| A generated continental network | 35.0; 31.6; 32.8 | 440 | 9.1 times | 13 times, against 14 before |
| 300 sites on a hub | 1.0; 1.4; 0.7 | 12.8; 9.7; 8.9 | 9.8 times | 7 to 13 times, against 18 before |

The small hub's time includes Python's start, which flatters the ratio. Within the window, a request on the large hub took
1.2 to 3.0 times the wall time. Both profiles are flat: the event queue, first reads of objects, and 6 to 7% for the garbage
collector, which is off while the simulation runs. We put the growth down to the caches, but did not count their misses.

## What still grows

- Each host reads the whole scenario and weighs the whole map: 1.3 CPU seconds for the tenfold network, and as much
  again for the placement. Planning, processes and the audit are only for its own share.
- Each node's page tables cover that map: 230 KB against 130.
- A site that restarts asks every other site whether they share a ledger, since an empty disk names no peers.
- Each turn of a node starts with colder caches, in `run` and in `sim`.
