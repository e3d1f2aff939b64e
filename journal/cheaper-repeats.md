# Cheaper repeats on a lossy link

This replaces part of [repairing loss](repairing-loss.md).

## The problem

At 1% loss a request on `continental` took 205 message-hops in place of 76, and the wall rate fell to 63%. Counting timers showed a second
cost that we had not known of: each repeat waited for a timer of its own, so 114 of them fired for each request, against 23 for everything else.

All figures are from 3 s of compiled `sim`, with a window of 1.5 s. One run's rate moves by about 0.3%.

## Which messages need which care

Heralds, leases and confirms were all sent three times. That dated from before an end could [fall back](falling-back.md), and before a relay
checked that its result could still reach both ends. Since then, only two losses can split a pair by themselves: a `leased` pair's commit, and a
strict pair's confirm. A circuit's lease may be a commit, so it counts too.

| Design, seed 1 | Hops a request | Requests a simulated second |
|---|---|---|
| Before | 205 | 25,643 |
| Ledger updates, aborts, second commits and early bookings wait for a gap's report. One is repeated only if its link then falls silent for 2.5 ms (e9a1d36) | 134 | 25,382 |
| The same, with a silence of 5 ms | 131 | 25,232 |
| With 1 ms | 141 | 25,389 |
| 2.5 ms, and every booking is repeated | 137 | 25,375 |
| 2.5 ms, and every abort is repeated | 137 | 25,258 |
| 2.5 ms, and every ledger update is repeated | 146 | 25,538 |
| Everything is repeated once, and what is decisive twice (kept) | 159 | 25,616 |

We expected ledger updates to be able to wait, and they are the ones that cannot. Clients wait for them, and a late one holds up all that follows in its
ledger. Without them, what can wait saves 13 hops, but needs about ten timers a request to watch for silences, and leaves a second commit weaker
just where a crash and a loss meet. So the simple rule stayed.

Over three seeds the rate was 25,628 before and 25,618 after, with 1 and 0 one-sided pairs in 233,000. On `skew12`, whose pairs have no slack, 20 seeds of 10 s gave 225.5 and
224.9 requests a second, 3 and 1 one-sided pairs in 44,800, and 233 and 186 hops.

## A repeat needs no timer and no place in the queue

A link now takes a message and its repeats at once, each with its own time of departure. They are lost independently, as before, and all cross the socket.
The one difference is that a repeat still leaves if its sender dies in the quarter of a millisecond between.

Without jitter, a repeat that follows its own first sending is certain to be dropped when it falls due. So the receiver counts it and drops it as it arrives.

| Step, by itself | For each request |
|---|---|
| Fewer decisive messages | 46 fewer hops |
| Repeats leave with their message | No timer for the 81 that are left |
| Needless repeats are dropped as they arrive | About 80 fewer entries in the event queue |

Together they took a request from 492 to 360 µs of CPU, in runs side by side on a busy machine.

Second commits also went from three copies to two, so we tried loss and crashes together: 1% loss while 200 relays die. Three seeds had 291 one-sided pairs before and
283 after, at 23,414 and 23,402 requests a second. The p99 wait was 936 and 958 ms, but admission also changed between those builds. Circuits on `line8` with swaps of 0.5
went from 646 hops a request to 480, at 230 a second and with no one-sided pair either way.
