# A herald that was due just at a tick

## The first fix, which only chose the lesser loss

With `attempt_ms`, a good link's period was its herald's latest time, rounded up to a tick. Round figures often need no rounding, such as
0.3 ms and two clock errors of 0.1 ms with ticks of 0.25 ms. A node's timers go before the messages of the same instant, and that did two kinds of harm to a circuit.

- With exact clocks every herald came at the tick, so its memory idled for a whole period. Ticks of 1 µs gave 15,300 pairs a second, and no ticks 30,560.
- A side that waited in vain missed the next tick. The other side tried at that one, waited in vain, and so on until a try failed. On sure links none ever does.

Purified circuits had met the second and take one more tick. Doing so on every good link mended both, but cost up to 40% where ticks are long.
So a link takes it only if it costs less than the expected loss, which grows with p / (1 - p). The factor of 0.05 is fitted to 100 runs like these,
in pairs a second under `greedy`:

| Links, kind, delay, tick, clock error | Success | Before | Always one more tick | Only where it pays |
|---|---|---|---|---|
| 4, `keep`, 0.3, 0.25, 0.1 | 1 | 0 | 9,266 | 9,266 |
| 4, `keep`, 0.5, 0.1, 0.1 | 1 | 76 | 6,434 | 6,434 |
| the same | 0.9 | 4,900 | 6,180 | 6,180 |
| the same | 0.6 | 3,390 | 4,548 | 3,390 |
| 2, `measure`, 0.3, 0.25, 0.1 | 0.6 | 8,280 | 4,944 | 8,280 |
| 1, `keep`, 0.3, 0.25, 0.1 | 0.97 | 16,552 | | 12,824 |

The last row is the worst loss. Giving a try up at the tick itself would lose nothing, but a herald that is in time can come after that timer.
Slotted models with delays of 0 are untouched, since their heralds come a whole tick early.

## The cause, and its fix in 0.6.0

**How it showed.** We held drawn links against their closed forms, with exact clocks. Of 40 single links, 22 were over a tenth short, and so were 18 of 40 lines of two.
One link of 0.25 ms and chance 0.96 gave 1,333 pairs a second with ticks of 0.25 ms, 3,805 with ticks of 0.251 ms, and should give 3,840. Links below a chance of 0.4 lost a try after each success even with no ticks.

The first fix had taken the order within an instant as given, and fitted a constant to the harm. Three things were wrong underneath it.

1. **A tick came before the messages of its instant.** It is now a *late* timer, which the event queue puts after them. A switch's claims come between the two, where they used to wait a microsecond and so missed the tick.
   A delay of 0 must still act as a very short one, or a memory would try twice in one slot. The simulator already delivers such messages in later rounds of the instant, so it tells the node that the instant's ticks are over.
   That replaced each side's count of the memories that it had reserved too late.
2. **Both sides waited for a herald as long as the worst two clocks could need.** So both missed a tick after a try in vain, and they alternated until a try failed. Each link already measures its delay by the two real clocks, to notice a slow link.
   A side now waits for that long, rounded up to a tick. Only the side whose clock is ahead can then miss a tick, and nothing alternates.
3. **A side remembered only one herald that came before its own load.** Ticks on short links had been kept far apart for that. It now keeps them all.

The period is then a plain comparison: the hardware's own, with one tick lost for each success, against one that waits for the latest herald. The threshold of 0.4 and the fitted 0.05 are gone.

**What each gains.** With exact clocks the first is all that matters: none of 60 single links and 60 lines of two is then more than 5% from its closed form.
These are 200 drawn lines of one to four links with clock errors of 0.01 or 0.1 ms, as the rate over that of 0.5.0.

| | Geometric mean | Gain over a tenth | Lose over a tenth | Worst |
|---|---|---|---|---|
| The first two | 1.09 | 67 | 4 | 0.36 |
| All three, with up to four good tries in vain for each success | 1.31 | 97 | 0 | 0.96 |

The four losses were links of 0.02 ms with clock errors of 0.1 ms. We had not foreseen them: the long wait had let a later message stand in for a forgotten herald.

**A wrong turn.** We first counted every tick that the worst clocks would miss. But real clocks are mostly closer than that, so on a short link the quick period is much better than its estimate.
The choice would then have flipped near a chance of 0.9, with a fall in the rate. Counting one tick is exact where clock error is small, and always picks the quick period where it is large.
We also raised the tries in vain from four to eight, which narrows the range of links whose period depends on their chance at all.

**Cost.** The rate of a link that is shorter than its clocks' difference now depends on the seed's clocks, as its hardware's would. `continental` has the same rate and waits as before.

**What is left.** Timetables book whole slots, and their loads are ordinary timers. With one memory they give half of a link's rate, or a third if a tick equals the delay.
With no ticks, a memory that comes free between two tries of its link waits for the next, since both sides must agree on when they try.

**Tests.** `tests/planning/test_closed_forms.py`, of which 18 in 30 failed before.
