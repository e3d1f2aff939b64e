# Three numbers had too few bits

**Found by.** An outside check of extreme values, and the third by reading.

**How it showed.** Memories of 10 hours, give or take 3, all lasted 7 to 8.2 hours. A request for a fidelity of 0.99999999 was accepted and never served.

**Causes and fixes.**

- Lifetimes, jitter and clock errors were a hash of 32 bits modulo a range that could be wider. `rng.below` scales the hash if the range has over 2^22 numbers, or 4 s. Narrower draws are as before.
- A purifying circuit rounded each loss up to a multiple of 2^-30, and the ends ask for a Werner value 10^-9 above the least. The planner knew of neither. Losses now have 38 binary places,
  and the planner takes 10^-9 off each rehearsed fidelity. So a request is served up to about 1 - 10^-9, and refused as `low_fidelity` beyond.
  One logarithm may now be 10^4 at most, for 10^6 before. Far more places would need a bound so low that a half's further decay could go uncounted.
- A chain's try works if its hash is below the link's chance, and the same hash gave its bits, noise and lifetime. With a chance of 10^-9 that left four values.
  Below 2^-16 they now come from a second hash.

**Cost.** Runs with such spreads, links or purification have other draws or roundings than before.

**Tests.** `tests/faults/test_wide_values.py`.
