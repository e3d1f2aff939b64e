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
