# The secret-key rate is summed in the audit, by pair of sites

**Problem.** Pairs a second and mean fidelity do not say whether a network is of use: a route can deliver many pairs and no key.

**Choice.** Each round of the audit adds two integers for each ledger: its pairs in the window, and the sum of their true error
rates. The entropy is taken once, in the summary. So the figure needs no table of pairs, and survives dropped traces.

| Option weighed | Why not |
|---|---|
| One error rate for the whole network | The clamp at zero is not linear. Far sites that get no key would cancel the near ones' keys. |
| A key share for each pair, summed | It is never lower, but the sites would have to sort pairs by a fidelity that only the auditor knows. |
| Error rates from the measured bits | `keep` pairs have none, and two sites with a few dozen pairs would give mostly noise. |
| Only `measure` pairs | The default load is `keep`, so most sweeps would show zero. |
| A factor of a half for sifting | It is a choice of bases that vanishes in the asymptotic limit. The manual says when to halve. |
| Sums of floats | Buckets, rounds and machines merge in any order, and a streamed audit must equal a whole one. Sums in units of 2^-32 do. |

Checkpoints of the audit from earlier releases lack the sums, and need none: they left every ledger to the last round.

X and Z share one sum because every pair is a Werner state. Noise that tells them apart will need two.

**Cost.** On 2 simulated seconds of `continental`, with 55,465 pairs, the sums took 5.5 ms of the audit's 3.4 CPU seconds, compiled and
in one process. That run's 26,897 pairs a second are worth 5,119 secret bits.
