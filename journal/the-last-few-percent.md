# The last few percent: less memory, and no more speed

## The problem

`run continental` delivered about 46,000 requests a wall second, which is 30% of [its limit](direct-objects.md). It narrowly missed three other aims: 30,000 a simulated second, a p99 wait of 784 ms, and 3 GB.

We took samples of all of it on four cores. The compiled code had 41%, the kernel 37% and Python's library 9%. Within the kernel, sleeping and waking had 13% of all samples, receiving 8% and sending 7%.
Another 8% fell on the first instructions after a node wakes, where even its stack is cold. No compiled function had 3%.

## System calls without the C library

In 33dde233, all nodes change their variant together every 6 ms, and count their turns. These are means of 24 runs on 32 cores, with a standard error of about 0.006.

| Variant | Turns in a given time |
|---|---|
| As before, twice | 0.995 and 1.005 |
| One more `recv` of an empty inbox, to see what leaving out the last could gain | 0.999 |
| Prefetch before anything is read, and the stack too | 1.009 |
| That, and the futex calls in assembly | 1.008 |
| That, and `send` and `recv` too | 1.020 |
| That, and prefetch the datagram's buffer and the allocator's lists | 1.024 |

So we built the last row by itself (393f4034), and expected 2%. These are eight rounds of the whole command, in a random order and with new seeds. Each cell has the median and the range.

| Build | Requests a wall second | CPU seconds | MB |
|---|---|---|---|
| Before | 46,357 (39,792 to 50,000) | 260 (243 to 289) | 3,072 (3,038 to 3,116) |
| Those calls, and the later sharing below | 45,983 (42,560 to 50,652) | 258 (235 to 281) | 2,911 (2,885 to 2,970) |
| That, with `-O3` | 46,764 (32,304 to 50,087) | 260 (239 to 338) | 2,904 (2,854 to 2,914) |

The gain did not show, so the assembly was taken out. We do not know why. The switch itself may have slowed the old way, or the later sharing may cost what the calls gain: the two were not timed apart.

Six shorter rounds tried three more things. Only two rounds had a quiet host. In those, `-Os` gave 45,700 and 45,900, where the other builds mostly gave 49,000 to 55,000.
A gap between syncs of twice a write's time, in place of three quarters, gave 52,500 and 48,800. One look in that gap, in place of four, gave 53,300 and 55,700. With neither, that build gave 49,100 to 55,200.

## Sharing pages later

A relay had 0.14 MB of its own objects, and 2.1 MB of pages that it had copied from the fork server. A fifth of those were unchanged.
It [compared its pages](sharing-pages-again.md) before the last steps of its start, which then copied more. It now compares them after those steps, which saves 160 MB and was kept.
A second comparison after 30 turns left 2,690 to 2,760 MB. It was not kept, since a comparison takes about 4 ms for each node.

## A site's calendar

The variants are in 5056644d. A cell has the requests a simulated second and the p99 wait in ms, from one run of `sim` for 5 s. The mesh and the grid are [those of another trial](a-horizon-for-circuits.md).

| Variant | `continental`, seed 1 | Seed 2 | Mesh | Grid |
|---|---|---|---|---|
| **As before** | 29,636; 752 | 29,601; 777 | 15,232; 244 | 7,103; 320 |
| A: a site overbooks by an eighth | 29,771; 785 | | 15,474; 240 | 7,194; 308 |
| B: it fills its calendar half as far ahead | 29,717; 800 | 29,895; 816 | 15,292; 244 | 7,101; 312 |
| C: an end books by the chance that its pair opens after one round | 29,807; 773 | | 15,282; 244 | 7,129; 320 |
| A and B | 30,056; 786 | 29,996; 796 | 15,554; 240 | 7,143; 313 |
| A and C | 29,848; 740 | | 15,456; 240 | 7,188; 309 |
| All three | | 30,117; 784 | | |

A and B reach 30,000, and pass the tests of shares and admission, but they trade that miss for one of the p99 wait.
With all three, six tests of priorities' shares at a site fail, and one of starving clients. None was kept.
