# Results as columns

`report` loaded every request and pair, at about 1 kB each, which is 97 GB for an hour of `continental`.

## The files

Measured on the 310,117 requests of `sim continental`, each with one pair, in bytes a request for both tables, with Zstandard:

| Rows in order of | Times as they are | Times as differences |
|---|---|---|
| identity | 53.8 | 38.4 |
| ledger, and then identity | 49.8 | 26.2 |

Polars writes no delta encoding, so the differences are ours: a request's times count from the stamp in its identity, and a pair's from its first
load. That makes the files harder to read without `Run`, and halves them. Level 1 costs 1 byte more than level 3, and two thirds of the time.
Fidelities stay 64-bit, for 3 bytes, so that a run's tables are the same whether or not it was audited in rounds.

Only the parent process writes. Polars hangs in a forked child once its threads have run, and each worker would pay 0.2 s to import it. The
parent imports it while the workers are busy. A run with under 32 MB of traces saves nothing, since auditing it again is quicker than that import.

## The report

Each chart is a tally, by group and value, from one streaming pass. Exact percentiles need every value, so beyond 500,000 rows
waits are rounded to eight bits. Sampling was the other way, but a p99 of one pair of sites would then rest on a handful of requests.

On 93 million made-up rows, one such pass took 13 CPU seconds and 0.4 GB with 4 threads, and 1.2 GB with 32. So the commands use at most eight.

The summary's own percentiles come from counts in the audit's checkpoint, with four digits. The mean and the longest wait stay exact.

With `continental`'s tables repeated 300 times, to 93 million requests in 2.7 GB, the whole report took 84 CPU seconds and 1.1 GB with eight
threads. That was 71 wall seconds on four shared cores.

Those rows had no faults. With the [costs of 200](what-a-fault-hit.md), and on a busier machine, it was 113 CPU seconds and 1.5 GB, nearly all of that memory in one tally.
A streaming `group_by` with 150,000 groups keeps most of its rows until the end, and real rows have more groups than repeated ones. Four million rows at a time,
with the tallies merged, take 0.45 GB and a fifth less time. Two passes went whose answers another tally had, and the last pairs are now chosen by
identity, which the files' statistics can rule out, and not by a time that is stored as a difference. That made 92 CPU seconds and 0.7 GB.

Decoding every column of the requests once is only 6 s. One pass for all tallies would thus come to about half. It would tie all charts to one function, and was not built.
