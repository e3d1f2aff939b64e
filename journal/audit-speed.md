# Halving the audit's CPU time

[The audit as a stream](streaming-audit.md) replaces what this says of the ledger checks.

## The problem

On one core the audit was a fifth of a `sim` command, and every run, sweep point and explored schedule pays for it. We measured
on 4 s of `continental`: 7.5 million records, 3.2 million halves and 87,000 requests. The figures are CPU seconds of one process, on
a machine that was heavily loaded, so compare them only with each other. It had no instruction counters.

The profile was flat. No line took more than 6%. `cProfile` inflated the ledger phase to half of the time, so we sampled with a timer.

| Phase | Before | After |
|---|---|---|
| Traces | 2.2 | 1.4 |
| Disks | 1.4 | 0.9 |
| Chains | 2.3 | 1.7 |
| Ledgers | 3.8 | 1.2 |

The second column is from before the last step below.

## Steps, in order

| Change | CPU s |
|---|---|
| None | 10.3 |
| No garbage collection; structured arrays joined as bytes; `argsort` as a plain sort of key and place in one word; a radix sort by memory; SYNC records left to NumPy; MessagePack for JSON between phases | 8.2 |
| `struct` in place of `tolist` and `np.array`; no closures or named tuples for each request; a ledger's two equal copies decoded once; hash look-ups in place of `unique` and `searchsorted` | 6.8 |
| The four per-request modules compiled by mypyc | 5.9 |
| Rows sorted into buckets while in cache; glibc made to keep freed blocks | 5.6 |
| One file for each process and not for each bucket; 32-bit sorts | 5.3 |

In turn with 2da377c, six times each, the compiled build took 4.7 to 5.2 s against 10.0 to 10.9 s. The medians are 5.0 and 10.7,
although the new one checks more rules. Interpreted, it took 5.9 s.

Freeing one block of 31 MB raises glibc's threshold for giving memory back. That cut page faults from 108,000 to 16,000, and
0.3 to 0.4 s, in each of three comparisons.

## What did not help

- Smaller buckets, to stay in cache: 8.1 against 8.3 with a quarter of the size, and later 6.4 against 5.6 with two fifths. Making a file cost
  more than the cache gave.
- Keeping all rows in memory: 7.8 against 8.3, for three times the memory.
- Compiling the search for quickest routes: 0.16 against 0.19, which is within the noise.

We did not vectorise the ledger checks. They are rules about sequences, and compiling took most of their cost with the logic
still a plain loop. A vectorised screen for ordinary requests, with the loop for the rest, would have held each rule twice. Half of all
halves are released unused, but they cannot be dropped in the first phase, since a neighbour may have acted on the same try.

## How we know that the results are the same

We simulated 488 random schedules, and damaged most of their traces by deleting, repeating, swapping, blanking or changing
records. The old and the new auditor gave the same summary and the same bytes in every table for all of them, and 221 had violations.

## Compiling was taken back

The four modules import NumPy and rustworkx, and mypyc type-checks all that it compiles. `pip install .` builds in an
environment that has neither, so the install failed outright. Adding them to the build's requirements would let any change in
NumPy's annotations break it again, for a gain of 15%. The audit is interpreted, at 5.9 s against 2da377c's 10.7.
