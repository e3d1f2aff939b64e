# The council on real machines

Hosts on one machine share a disk, a kernel and a network with no delay. Thirty-two of them on four cores only starve each other.
That left these questions, which take real machines.

With eight of 8 cores:

1. How much of the sum of their rates alone do they keep? Is the rest lost to the round trip, the slowest machine or the cores?
2. Does a wider cycle across the borders raise the speed?
3. How do real machines' speeds wander, and do moves gain or lose on them? Does a smaller share help beside busy programs?
4. For how long are `continental`'s sites silent after a power cut under `up`, and for how long does the loss of two machines stop a `run`?

With 32:

5. Does ten times the network run in real time, and for how long does the loss of two machines stop it?
6. How soon does a run settle now beside busy programs? On one machine, the four hosts wait for one disk.

They were shared virtual machines, whose network runs through tunnels on their own cores. The eight ran 361a382 with the new partition and balance, and so not yet the bridge's
present rule for sending. The 32 ran 5ccf5cc. Every run that we let finish was audited, with no violation. The answers to 2 are [here](widest-cycles.md), and those to 3 and 6 [here](balancing-all-the-time.md).

## Speed

Alone, each machine ran `generate continental --scale 0.25`.

| Machines | Scale | Alone: the mean speed | The slowest | Together | Delivered a wall second | Of the sum alone |
|---|---|---|---|---|---|---|
| 8 | 2 | 1.46 | 0.95 | 0.51 | 46,957 | 30% |
| 8 | 2 | 1.44 | 0.90 | 0.55 | 51,314 | 33% |
| 8 | 2 | 1.52 | 1.02 | 0.55 | 50,675 | 31% |
| 32 | 10 | 1.33 | 0.57 | 0.30 | 138,878 | 24% |

We wanted 60% on eight, and real time on 32, which is now 463,000 a wall second. Both were missed.

- **The round trip is the first limit.** Under load its mean was 1.5 to 6.5 ms, by machine, and a tenth took more than 2 to 14 ms. The narrowest cycle is 3.3 to 3.6 ms, and cannot be widened. So the worst link allows
  about 0.65 on eight machines and 0.5 on 32, before any node has done anything. `continental` itself, whose cycle is 6.6 ms, ran at 1.0 to 1.2 on four machines, with as many nodes on each as the eight had.
- **The slowest machine is much the same thing.** Other tenants took 17% and 34% of the cores of the machines with the longest round trips.
- **The cores would just do.** At their speeds alone, the 32 could reach about 1.06.
- A checkpoint held the 32 for 1.8 to 3.3 s in every 27.

## Losses

| Case | Wanted, wall s | Measured |
|---|---|---|
| `up`, `continental` on eight, a power cut: the longest silence of a bystander | 2 | 2.1, with a median of 1.5 |
| The same, if the leader is lost | 3.5 | 3.1 |
| The moved sites, in those two | 6 | 7.3 and 6.9 |
| `run continental`, two of five are cut off for good | 6 | 6.0 and 5.1 |
| The tenfold network, two of 32 are cut off and lose power | 15 | 11.1, and 19.9 were done again |

Under `up`, a client at each site asked ten times a second, through one machine. No bystander's process restarted, and all 3,621 accepted requests were delivered and heard again afterwards. Four of the moved sites' seconds are the wait before a takeover.
Both runs on five machines had `sim`'s figures and traces. The run on 32 had the figures of the unbroken one. A third run, in which two were to be destroyed outright, never began, since the power cut had taken our unsynced copy of the scenario.

## The tenfold network on one machine

On 32 shared cores, with three seeds, 81bd1dc started it in 10.3, 12.4 and 19.0 s, and took 31,300 to 31,800 MB. The targets were 10 s and 30 GB. In the slower two, other tenants took much of the cores.
The first 3 s use one core. After that the cores are the limit. On a busy machine the steps that we timed took 17 ms of CPU time for each node. Of those, 5.3 went to sharing pages again, 2.7 to the fork, 1.9 to opening the trace and 4.1 to the sites' plans and ledgers.
Making the traces without `pathlib` gained nothing, since that time is the kernel's. We changed nothing.
