# What to buy

`plan` named the nodes where one more memory would raise the ceiling. A lab asks something else: how many memories, and where, for a
stated wait. No formula of ours gives a p99, so runs have to decide. The question was which purchases to run, since a run of `continental` is dear.

## Where the memories go

I expected to need the ceiling's linear programme. A full node's measured use is capped by its size, so a run should hide how much more it needs.
These runs spread 1,840 memories over `continental`, for 1.8 s each with seed 1. The p99 is of the requests from 0.7 to 1.2 s.

| Rule | Nodes that get any | p99, ms |
|---|---|---|
| No purchase | 0 | 792 |
| Two more at each node | 920 | 728 |
| Five more at each node, 4,600 in all | 920 | 684 |
| A linear programme for the fewest memories that give each client the same rate | 90 | 328 |
| In proportion to the halves held without the purchase | 145 | 400 |
| The same, from the halves held in the run before | 103 | 321 |

So the guess was wrong: the second round of measuring does as well as the programme. A search makes several runs anyway. Measured use also takes in
circuits, purification, faults, peaks and a user's own policy, which the programme leaves out or only estimates. We dropped the programme, which was only a script.

Allotting in proportion did badly on small nodes. The table has the final purchase on SURFnet, with the tutorial's demand and four memories at each site.
The wait was 150 ms, or 200 ms with one memory a relay. The first two rows had about 60 runs, and the others about 46, so compare within each group.

| Rule | 1 memory a relay | 2 | 4 |
|---|---|---|---|
| In proportion to use | 124 | 144 | 26 |
| Square root: the least (memories - load) / √load | 86 | 73 | 25 |
| Square root, always from the run with 1,024 everywhere | 98 | 80 | 35 |
| The same, with a relay's memories in pairs | 72 | 57 | 30 |
| In pairs, from the mean of that run and the latest | 69 | 59 | 31 |
| In pairs, from the latest run that met the wait (chosen) | 69 | 60 | 35 |

A lightly used relay with two memories still blocks, and proportion gives it nothing until the busy nodes have far too much. A third memory is of little
use to a relay, since a link may take only half. The last three rows are within the noise of each other. The proportional rule is in the parent of b3ee30f.

The rule's load is a multiple of the halves held. I guessed 2, since bookings take more than is used, and that made `continental` buy 711 memories
for 400 ms where the proportional rule had bought 462. These are its p99 waits with 500 memories, on three seeds:

| Load for each half held, at sites and at relays | Of the 500, for relays | p99, ms |
|---|---|---|
| 2 and 2 | 74 | 421, 424, 420 |
| 1.2 and 2 | 257 | 428, 436, 434 |
| 1.2 and 1.2 (chosen) | 130 | 404, 396, 392 |
| In proportion to use, with pairs | 134 | 408, 384, 406 |

On SURFnet it made no clear difference: six searches bought 280 memories in all with 1.2, and 289 with 2.

## How many

The wait is far from smooth. On SURFnet, purchases of 58 memories that differed in one node gave 153, 375 and 553 ms. So the search assumes nothing beyond
a rough trend: it multiplies, interpolates within the middle half of its bracket, stops at a tenth, and then trims single nodes. Narrowing to a twentieth
spent runs that trimming uses better. On `continental` it tried 447 memories after 427 and 462, and got 455 ms between their 402 and 399.

Trimming fits the purchase to the seeds that it sees. So the search never sees the scenario's own seed, and the check is a real test. It failed at first in
2 of the first 19 searches on SURFnet, and the purchase then grew from 23 to 26, and from 22 to 31. We do not trim again after that, which would fit the check's seed.

The effort is counted in runs and trace records, not in seconds, so the answer is the same on any machine.

## One run at a time

Thirty-two simulations side by side would allow two rounds in a minute on `continental`, and each would learn nothing from the others. `run` uses all
cores for one trial and gives the same traces. So the search is sequential, needs no pool, and on a small machine does no wasted work.

## No purchase

A shadow price of zero does not show that a wait is out of reach. A run with the format's limit at every node does, if more memories never hurt. On a
line of two hops the p99 was 429, 89, 77, 73, 73 and 73 ms with 4, 8, 16, 32, 128 and 1,024 memories. We have not shown that for every network.

## Result

For a p99 of 400 ms on `continental` the search made seven runs and bought 530 memories, and the check gave 380 ms. Adding evenly still missed with 29,440.
The margin for shortened trials costs some: the first version had none, and bought 462, whose check gave 388 ms.

## Trimming the largest surplus first

When circuits' traces changed, `buy` on the satellite example bought 1,229 memories where it had bought 108. The waits at fixed purchases had not changed.
The list of trials showed why. The search trimmed the emptiest node first, and that was the site that limits the rate. It went down to 58 memories, where a request meets its
deadline only by luck. After that every step at the satellite could fail by chance, so it kept about 500 memories that did nothing, and then added more to be safe.
Before, the site had happened to stop at 61.

A node's turn now goes by its emptiness times the size of its step. The same example buys 126 memories. Where all steps are small, the order is nearly the old one.
We did not time the change on `continental`.
