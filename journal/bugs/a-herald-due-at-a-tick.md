# A herald that was due just at a tick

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
