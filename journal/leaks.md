# Looking for leaks

Nodes run without the garbage collector. We ran `sim` interpreted, walked everything that the simulation can reach at four times, and
counted the items of each attribute of each class. Whatever grew in all three steps was a suspect. The loads were the demo with a fault every second and 1% loss, the same with circuits, and
an overloaded crowd. Compiled runs then showed the resident size, and a real `run` each process's private memory.

| What grew | How much | Now |
|---|---|---|
| Finished roles at a busy node | 2.8 MB a simulated second on a line of two links: 64 MB at 12 s, 370 MB at 120 s | 40 MB from 60 s to 600 s |
| Decoded timetables | Each restart and detour makes new ones, up to 4,096 a node. On `continental` with a fault a second: 24,600 at 4 s, 38,800 at 40 s | Two generations, by time of last use |
| The numbers that a lossy link has missed | Up to 2,048 for each end of a link, however old | Only those within the window |
| Dead nodes under `sim` | All of them. The demo with a fault a second: 38 MB at 20 s, 55 MB at 200 s | 41 and 46 MB |
| The live audit's rounds under `sim`, whose arrays are in cycles | 302 MB after the first round, 915 MB after 14. Collecting alone: 200 to 350 MB | 110 to 115 MB, with `malloc_trim` |
| The write log, in a restarted site | It decoded both laps of all sites' writes | It keeps its own, of the unmoved laps |
| A disk's cache of decoded entries | 4,000 entries, kept for good after a restart | Dropped as they are read |
| On several machines, the host's and the keeper's heaps for threads | 46 nodes on three hosts: a machine had 188 MB at 80 s, and 339 MB at 160 s | 195 MB at 120 s, and 205 MB at 440 s |
| Keys of ended requests | Up to 200,000 a ledger | None: see [long ledgers](long-ledgers.md) |

**Pruning** saved up a budget of 256 roles a period until that covered all roles. A node that made more than 256 a period never caught up. The target is now fixed when a pruning ends, at twice
what it left. New roles and passing time both count towards it.

**A limit is not flatness.** Three of these had a limit, and would have passed any review. But a limit of 4,096 at each of 920 nodes is gigabytes, which an hour of faults would reach. Forgetting by age
keeps the size at what is in use.

**Calling the collector was not enough** for dead nodes. It does not see into mypyc's `acyclic` objects, so a `Job` that refers to its routes, and through them to the node, looks like an outside holder of all of it.
`NodeRuntime.dismantle` cuts the ways back. Circuits soon added a third, which the test caught. The next collection frees the node and its jobs, and the one after that frees the rest. We first took that delay for a leak.

**One machine hides what several do.** There the audit's rows pass through the host, and the checkpoints through the keeper, each call in a new thread. No object
was left over, but `smaps` showed fifteen heaps of 4 to 25 MB. glibc makes up to eight for each core, and each keeps room for the largest messages that it has held. On 32 cores that
would have gone on for gigabytes. A fixed threshold now sends large blocks straight back. It is set after the fork server has been forked, since the audit's workers want the opposite.

Nothing in a node grew without faults or loss, other than the roles.

In a `run` of `continental` for 60 s, with a fault a second and 1.5 million requests, the sites' private memory was 1,373 MB at 6 s and 1,401 MB at 44 s, and the relays' 4,193 and
4,192 MB. The host stayed at 18 MB and the mover at 35. The only steps came with checkpoints: 3 MB a node at the first, and 0.2 MB at 48 s, which we take to be the second.

`tests/test_flat_memory.py` counts Python's allocated blocks, because `gc.get_objects` misses just those `acyclic` objects. It leaves the nodes' own allocator off, whose blocks are not counted.

## The whole hour

It ran once, at a74d5a0, on four machines of 8 cores, with a fault every 3 s. It took nearly two wall hours and broke nothing; its figures are below.
The first machine's memory by five simulated minutes was 2.7, 3.1, 3.2, 3.4, 3.7, 3.8, 3.9, 3.9, 3.9, 3.9 and 3.9 GB. At 400 s the nodes were small, with 5 MB for a relay and
13 for a site, but the host had 860 MB and its keeper 400. That is what sent us to the hosts.

A second hour, at 6dacf6b on eight machines, was given up after 15 simulated minutes. It was no quicker than four machines, and an early rule for moving nodes kept changing
each machine's share, so that its memory said nothing. Flat memory over an hour is therefore not shown for the present code.

## The long runs in figures

These ran for 75 simulated seconds at commit eb099cd, and delivered 2.0 million requests each. Traces were audited and dropped on the way,
which takes some of the cores. The last audit takes in everything that came after the newest checkpoint.

| | With checkpoints, the default | `--checkpoint-s 0` |
|---|---|---|
| Delivered per wall second | 37,422; 37,598; 40,235 | 31,687; 40,171; 36,584 |
| Peak memory, GB | 4.8–5.0 | 3.2–3.6 |
| The last audit, s | 11.5–12.3 | 9.7–10.4 |
| The folder at the end, bytes a request | 166 | 166 |
| `swapchain report`, s | 3.0–3.5 | |

`python benchmarks/long_run.py` runs a simulated hour with a fault every 3 s. It was run once, at commit a74d5a0, on four virtual machines of 8 cores.

| An hour | |
|---|---|
| Requests | 98.2 million delivered through 1,198 faults, with no violation, nothing unchecked and no starved client |
| Delivered per wall second | 14,182, and from 12,800 to 15,600 by stretches of five simulated minutes |
| The last audit | 11.5 s |
| The four folders at the end | 146 bytes a request. With its copies, the first one peaked at about 20 GB. |
| The first machine's memory | 2.2 GB after two minutes, 3.7 GB after 25 and 4.0 GB at the end |

Most of that growth was in the hosts' own processes, which [the present code keeps smaller](leaks.md). The hour has not been run with it.

Every four simulated seconds, each node gives its free memory back. Faults still add some, towards a limit: a restarted site opens a ledger with
every other site, and a node copies each shared page that it first writes to.

`python benchmarks/long_run.py lab --every-s 20 --fault-every-ms 200 -- --drop-traces` ran for 47 wall minutes at commit ef9a544, on four busy cores. It met 692 faults,
one every four wall seconds, with no violation. The live audit began in the first stretch, which also takes in the start.

| Simulated seconds | 0–20 | 20–40 | 40–60 | 60–80 | 80–100 | 100–120 |
|---|---|---|---|---|---|---|
| Median memory, GB | 5.15 | 5.31 | 5.42 | 5.42 | 5.62 | 5.50 |
| Most, with the audit's workers, GB | 5.83 | 5.83 | 5.88 | 6.40 | 6.35 | 6.25 |

The lowest readings rose by 8% from the 8th wall minute to the 47th, and by about 1% in the last ten. Descriptors stayed within 1% between the audit's rounds, and within 4% during them.
