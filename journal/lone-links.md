# A lone link gives up chains that waste its memories

## The problem

A timetable that filled one poor link between two sites was erratic in the delay. With 8 memories and a chance of 0.3, delays of 51 to 56 µs gave 887, 876, 676, 533, 809 and 729 pairs.
With 256 memories, 20 µs and a chance of 0.5 it collapsed: every memory was loaded all the time, 6 million pairs a second should have come, and 750,000 did. Nine chains in ten ran out of rounds.

Only relays refuse late rounds, so on a route without one, more chains can wait than there are memories. The two sides have their memories back at different times, because delays are lopsided or clocks differ.
A load between those times finds a memory at one side only, and wastes it. The other side's memory then goes to the next chain, which is one-sided in turn. Nothing ends that state, since each chain tries on.
The good delays were those whose period was a whole number of slots, so that no load fell between. Routes of two hops varied by 20% at most, and did not collapse.

## The options

Figures are the least and the most over four delays a microsecond apart, in percent of what the memories could give.

| A chain is given up | 8 memories | 64, skewed clocks | 16, lopsided | 16 and 17, chance 0.1 | 60 drawn stars |
|---|---|---|---|---|---|
| Only after its last round | 67 to 91 | 62 to 98 | 22 to 88 | 68 to 104 | 1 |
| When either side has no memory | 82 to 86 | 93 to 97 | 94 to 101 | 89 to 94 | |
| The same, in late rounds only | 56 to 87 | 89 to 97 | 95 to 104 | 89 to 96 | |
| When just one side has none | 82 to 91 | 92 to 98 | 92 to 98 | 85 to 97 | 0.960, and 0.67 at worst |
| The same, from the second round on | 85 to 91 | 86 to 98 | 92 to 101 | 89 to 93 | |
| **When just one has none, and both lacked one within a period** | 83 to 91 | 92 to 98 | 89 to 99 | 84 to 92 | 0.997, from 0.88 to 1.19 |

The stars have one or three links, unequal memories, and clients at either end. Their figure is the geometric mean of the pairs delivered, relative to the first row.
Keeping a memory between a chain's rounds had not helped: a success still frees the two sides at different times.

We first chose the fourth row (commit 12cd9020), and only the stars showed its cost. Where one site has memories to spare, its wasted tries harm nobody, and the waiting chains keep the other site full.
The last row needs no new message, since each side sees the other's empty heralds. The stars that still lose have sites of one to four memories, or lose 5%.

A route with a relay is unchanged. The rehearsal for `plan` follows the same rule.
