# Nodes share their emitters by a common order, with no message

Every memory used to try at once. Most real nodes have one emitter or a few, so two circuits through such a relay got twice the rate that it can give.

A counter of tries under way is not enough, for two reasons. A link makes a pair only if both its nodes try at the same tick, so two nodes that each give their
only emitter to another link make nothing. And a circuit's failed tries take no event, so there is nothing to count.

## Circuits

| Option | Verdict |
|---|---|
| Each link has fixed time slots | Not built. Idle links would waste theirs. Two links with a chance of 0.01 would take about 300 tries, where theory has 200. |
| Neighbours grant each other emitters by messages | Not built. Each change would cost a delay, and the messages would need rules for loss and restarts. |
| Each node gives its emitters out in an order that its neighbours can work out too | Chosen. No promise rests on it, so the models did not change. |

A side holds an emitter until it wants it no more, or the order changes. The emitter is then free one try after that side's last tick, so failed tries still cost no event.
The order is a hash of the circuit and its *turn*. Within a circuit, odd and even links alternate. A side whose halves already wait for the other link's comes last.

The first version, f82ca1ed, also put a side first if a half was waiting for it, and had short turns. That seemed obviously right, and it is best for one relay by itself.
But the neighbour cannot know of that half, and so serves another circuit meanwhile. These are pairs a second, from one run each, with one emitter at every node.
The star has four sites and 1 ms ticks. The dumbbell has two routes over one middle link, with a chance of 0.1.

| Under `auto`, and under `greedy` | Star, six routes, chance 0.1 | The same at 0.02, with 30 ms memories | Two of those routes | Dumbbell |
|---|---|---|---|---|
| What the emitters allow | 50 | 10 | 10 | 32 |
| f82ca1ed: a needed side first, and turns of a quarter of a link pair | 29, 25 | 3.5, 2.9 | 6.1, 6.2 | 13, 16 |
| That, with every circuit pooled | 41, 44 | 5.6, 5.8 | 3.5, 3.3 | 22, 21 |
| That, with a whole emitter booked in place of a sixteenth | 45, 25 | 5.2, 2.9 | 6.1, 6.2 | 13, 16 |
| No side first | 32, 34 | 2.9, 2.5 | 4.4, 4.6 | 24, 20 |
| No side first, and turns of 2 link pairs | 28, 41 | 5.2, 5.4 | 5.4, 5.4 | 25, 23 |
| Of 8 | 29, 47 | 5.6, 5.4 | 5.9, 6.0 | 24, 22 |
| Of 4 | 30, 39 | 4.5, 5.8 | 5.4, 5.2 | 24, 23 |
| **Of 4, with a whole emitter booked** | 44, 39 | 5.5, 5.8 | 5.4, 5.2 | 24, 23 |

Turns of 8 give a little more, but a lone request waits for a stream's turn to end, so we kept 4. Booking a whole emitter gained 36% on `crowd300` with one emitter, and lost 9% with four.

## Timetables

A chain books emitters in a second calendar inside the first, so declines, held starts and the rehearsal needed no change. Folding them into the memories' calendar was not built:
a site with one emitter could then not have tried while it held a pair. At a relay with one emitter, the two links' rounds follow each other, and there are no late rounds.
All planned rounds are booked, though a link seldom needs them, so on poor links timetables give about 40% of what circuits do.

A circuit can drop a half at once for a chain, but cannot call back a try. So a chain's booking arrives one try earlier at such a node.

## Swaps that take time

A swap takes effect as it ends. To the protocol it is then only a later swap, which it always had to allow for, and the auditor's fidelity has the decay with no change.
Swapping at the start and sending the result later would have needed memories that are empty but not free, and results that wait in a queue.

## The checks

The auditor counts the recorded tries that overlap. That cannot see a circuit which fails tries without an emitter, so it also bets against each node's luck, over all its links at once.
Each check catches a planted bug. Two links with a chance of 0.01 take 200 tries with one emitter and 149.7 with two, within the test's 5%.

The explorer draws these devices for the seeds 500 to 619 of each thousand. A chance for every seed would have changed the cases that tests name for other bugs.
Its first 840 cases found two bugs:

- A try of one microsecond booked nothing, since its stay began and ended at once. Two sites then took their own emitters for the same instant, for ever.
- On a lone link, a pair waits for the slow try and not for a lease. The planner took that wait for spare time, and a late round cut the hold short.
