# The baseline

Commit `fb4017c` is the first on which `swapchain run continental` works: 920 processes, exit 0,
no violation, no `too_far`, every accepted request delivered, `keep` pairs at every length from 2 to 12 hops, and 65%
of them `confirmed`.

Six runs of 3 simulated seconds (window 1.5 to 3 s) on 32 virtual cores of an AMD EPYC, `--speed auto`:

| | Least | Most |
|---|---|---|
| Delivered per wall second | 5,081 | 5,593 |
| Delivered per simulated second | 20,251 | 20,473 |
| Speed | 0.251 | 0.276 |
| Late messages | 0.22% | 0.32% |
| One-sided pairs, of 57,000 | 22 | 82 |
| Starved clients in that short window | 257 | 274 |
| Memory | 3.1 GB | 3.1 GB |

So it already passed 5,000 a second, and missed two other targets: one-sided pairs were 4 to 14 in 10,000, and one
site's clients starved. It is not a naive design. The hot modules were compiled from the first day, and a request
already rode with its booking. [keeping-time.md](keeping-time.md) and [booking.md](booking.md) go on from here, and
[docs/performance.md](../docs/performance.md) has the present figures.

## The figures of release c4320e5

These were published with c4320e5. They come from `benchmarks/figures.py` on 32 virtual AMD EPYC cores, taken in turn with
version 0.1.0. Every run was audited, with no violation and nothing unsettled.

### The main job

Three runs each. `sim` had one core.

| | `run` | `run` of 0.1.0 | `sim` | `sim` of 0.1.0 |
|---|---|---|---|---|
| **Delivered per wall second** | **29,861; 38,343; 41,846** | 7,837; 9,520; 10,104 | 6,315; 6,707; 7,277 | 2,595; 2,641; 2,691 |
| Delivered per simulated second | 21,265 | 21,271 to 21,308 | 21,265 | 21,250 |
| Speed | 1.40 to 1.97 | 0.37 to 0.47 | 0.30 to 0.34 | 0.12 to 0.13 |
| p99 wait, ms | 1,308 | 1,260 to 1,278 | 1,308 | 1,278 |
| Slowest 1% of clients, per simulated second | 0.7 | 0.7 | 0.7 | 0.7 |
| Late messages; one-sided pairs | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| CPU per request, ms | 0.82 to 1.02 | 2.8 to 3.1 | 0.14 to 0.16 | 0.37 to 0.40 |
| The machine's context switches, per request | 14 | 36 to 37 | | |
| Start-up, s | 1.9 to 2.2 | 1.6 to 3.5 | | |
| Audit, s | 2.1 to 2.2 | 2.6 to 2.7 | 14 to 17 | 30 to 32 |
| Whole command, s | 14 to 17 | 35 to 44 | 51 to 59 | 128 to 133 |
| Memory, GB | 3.1 | 3.6 | 0.22 | 0.26 |

Real processes cost about six times the CPU of `sim`. The kernel takes two fifths of it, for sockets and for switching
between processes. The rest is larger than in `sim` because each turn of a node starts with cold caches.

### Other networks and loads

Three runs each, in requests delivered per wall second unless a unit is given.

| Part | What it is | Release c4320e5 | 0.1.0 |
|---|---|---|---|
| `run` | `uniform20` | 33,258; 35,797; 35,836 | 4,464; 5,545; 6,229 |
| `busy` | A new network, seed 917331, in which one site is an end of a quarter of all clients | 40,917; 42,450; 43,292 | 11,050; 12,568; 13,147 |
| `storm` | 40 relays and 5 sites killed, paused or wiped, a partition across the middle, and 1% loss on every link throughout; the same seed | 8,206; 8,340; 9,896 | 2,048; 2,283; 2,407 |
| `idle` | `continental` with one client, as a speed | 32; 34; 40 | 0.66; 0.84; 1.0 |
| `demo` | The whole command on two cores, in seconds | 1.5; 1.6; 1.6 | 5.1; 5.3; 5.6 |

The storm delivers 12,429 requests a simulated second, and 5,159 of its pairs open at one end only, against 152,771
requests delivered.

| Part | What it is | Result |
|---|---|---|
| `kill` | The busiest relay gets a real SIGKILL, and is restarted | The wall rate of the next two seconds is 81%, 99% and 99% of that before. |
| `pause` | It gets a real SIGSTOP, and SIGCONT a wall second later | 91%, 96% and 97% |
| `fresh` | A network from `swapchain generate continental`, seed 775204; one run | 51,127 per wall second, and 33,714 per simulated second |

Under `up --speed auto`, `continental` delivers about 44,000 a wall second, by one reading of `swapchain status`. With no
load, its 920 processes use a tenth of one core.

### Five simulated minutes

The part `soak` runs at `--speed 1` with `--drop-traces`. It delivered 6.4 million requests at a speed of 0.999, in one run.
Memory is the sum of all processes' proportional set sizes, sampled every 15 s.

| Minute | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Delivered per simulated second | 21,218 | 21,240 | 21,254 | 21,252 | 21,273 |
| Speed | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| Median memory, GB | 3.34 | 3.37 | 3.37 | 3.40 | 3.38 |

The final audit takes 16 s, and raises the memory to 5.3 GB. The folder ends at 757 bytes a request, for the ledgers and
what the audit keeps. It peaked at 7.6 GB.

### Beside SimQN

SimQN 0.2.3 ran the same network on one core, with its stock hop-by-hop distribution. Its model is kinder: nothing fades,
every swap works, and there is no log, agreement or audit. It counts pairs consumed at both ends. It was timed on the
same kind of machine, but not in turn with the runs above.

| SimQN's load | Its pairs per wall second |
|---|---|
| 2 pairs in flight for each source, the fastest setting that we know | 706; 727; 766 |
| 16, a load like ours | 347; 359; 377 |
