# Figures of 0.4.0

These were not measured again for 0.5.0. [Performance](../docs/performance.md) has those that were.

Unless stated, the figures are of commit b520a85 of version 0.4.0, timed in turn with 0.3.0 (df732b1), with a new seed for each run. Both were compiled,
with Python 3.11 on a virtual machine of 32 AMD EPYC threads and 128 GB. A cell has the median and the range of all runs after one warm-up.
Every run was audited, with no violation.

## The main job

| `swapchain run continental`, five rounds | 0.4.0 | 0.3.0 |
|---|---|---|
| **Delivered per wall second** | **44,991** (25,077–50,976) | 35,334 (22,272–42,667) |
| Delivered per simulated second | 29,648 (29,634–29,682) | 26,869 (26,823–26,893) |
| p99 wait, ms | 776 (760–784) | 805 (788–811) |
| Slowest 1% of clients, per simulated second | 1.2 (1.1–1.2) | 1.1 (1.1–1.2) |
| Starved clients | 0 | 0 |
| Whole command, s | 12.9 (11.6–21.2) | 16.5 (14.3–23.0) |
| Peak memory without the last audit, MB | 3,047 (3,033–3,074) | 4,045 (3,987–4,092) |

The host's other tenants slowed the first two rounds, so the ranges are wider than the gain. In the other three, 0.4.0 delivered 1.19 to 1.27 times as fast.
To compare builds on a busy machine, `python benchmarks/instructions.py` counts a request's instructions under `sim`.

## The limit

A node takes a turn about once in the round trip of its tightest link. So `continental` needs at least 266,000 turns a simulated second,
and it takes 282,000. A turn that only switches processes and passes on its datagrams costs the kernel about 20 µs.
So 32 cores could deliver about 168,000 requests a wall second if the nodes did no work. The median run reaches
27% of that, and the best 30%. The [journal](direct-objects.md) has the profile.

## Other loads

These are requests per wall second in three rounds, with a `duration_ms` of 4,000.

| Load | 0.4.0 | 0.3.0 |
|---|---|---|
| `channel.loss=0.01` | 40,300 (22,830–46,593) | 24,153 (16,729–36,783) |
| `hardware.swap_success=0.5` | 6,227 (2,802–6,725) | 3,588 (2,759–5,849) |
| `generate grid --rows 20 --columns 18 --clients 1000` | 44,320 (28,879–45,402) | 27,536 (23,930–31,890) |
| `generate continental --seed 977 --scale 0.5` | 54,479 (29,351–54,736) | 24,022 (20,685–42,370) |

The medians overstate the gain, because 0.3.0's met a busier host. Each range's top is from the one quiet round.
With swaps of 0.5, the network is overloaded, and 58% of its clients got nothing in the two measured seconds.

## Faults

These are of commit eb099cd. One more kill of that relay, at 9f09875 on a busy host, left 83% of the rate.

| Fault on `continental` | Result |
|---|---|
| SIGKILL to the busiest relay | 96%, 92% and 87% of the earlier wall rate over the next two seconds. The whole run's p99 wait rose by under 1%. |
| SIGKILL to the busiest site, after 12 simulated seconds | It answered about every peer after 0.57, 0.60 and 0.52 s. |
| `down`, and `up` again | `up` returned after 1.4 to 1.7 s, and that site served after 4.7 to 4.9 s. |

## A longer run

At commit eb099cd, three runs of 75 simulated seconds with checkpoints delivered 37,422 to 40,235 a wall second, in at most 5.0 GB.

At a74d5a0, `python benchmarks/long_run.py` ran one simulated hour on four machines of 8 cores. It delivered 98.2 million requests through 1,198 faults, at 14,182 a wall
second. The first machine's memory grew from 2.2 to 4.0 GB.

At ef9a544, a run of 47 wall minutes met 692 faults, and its memory rose by 8%. The [journal](leaks.md) has the tables.

## Larger networks

With release 0.1.0, `python benchmarks/growth.py run --scales 10` ran 9,200 processes at 34,414 requests
a wall second. Earlier commits of 0.4.0 started them in 10 to 19 s, and took 31 to 32 GB. At another, a single `sim` of that network for 4,000 ms
delivered 61,000 a wall second, and took 49 s and 6.6 GB. [Machines](../docs/machines.md#speed) covers separate machines.

## Separate machines

Each run was `swapchain host NET`, compiled, on shared virtual machines with 8 AMD EPYC cores and round trips of about 3 ms. Their speeds differed up to threefold.
`NET` is `generate continental --seed 91` at that scale, for 8 to 20 simulated seconds. No run had a violation.

| Machines | Scale | Commit | Delivered per wall second | Speed |
|---|---|---|---|---|
| 8 | 2 | about 361a382 | 46,957; 51,314; 50,675 | 0.51 to 0.55 |
| 32 | 10 | 5ccf5cc | 138,878 | 0.30 |

## A checkpoint

A checkpoint of `continental` is about 50 MB. These figures are of commit bca9060, compiled, on four cores of a busy machine.

| | CPU time of one checkpoint | Memory |
|---|---|---|
| `run` | 3.6 s over all nodes, and 5.1 s for the first | 1.7 MB more for each node, from the first on |
| `sim` | 1.1 s, and 2.8 s in the copy | The copy's, while it saves |

`python benchmarks/checkpoints.py 3 run continental --set duration_ms=25000` measures the share of the wall rate.

## A site's restart

`python benchmarks/restarts.py crowd300 10 60 240` kills the site with the largest disk three times. This is one run of commit 5940dc1, compiled, on 4 cores of a busy
virtual machine. A site has served again once it has answered a client about every peer. That commit did not check a site's file at a restart.

| Requests delivered so far | 31,000 | 137,000 | 530,000 |
|---|---|---|---|
| Wall seconds until the site serves again | 0.13 | 0.16 | 0.36 |
| CPU seconds that it has used | 0.10 | 0.16 | 0.17 |

The two sites' disks then held 75 bytes a request, and `up` resumed the folder in 2.6 s. On `continental` a site starts in about 0.1 CPU seconds.
A ledger is then ready after two round trips to its peer, or three if entries are missing. That is 0.17 simulated seconds for the median peer, and 0.31 for the farthest.

## A report

On four busy cores at commit c434695, the report of `sim continental` took 4 s and 440 MB, and one of 93 million requests 92 CPU seconds and 0.7 GB.
