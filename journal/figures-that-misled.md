# Figures that misled

Each of these was a true number that a reader would take for another.

## A deadline shown as a wait

With 2% of requests expiring, "p99" is the deadline. A sweep drew it with tiny error bars, since every seed has the same deadline.

An expired request's wait is censored: its pairs would have taken longer. Three ways to deal with that were weighed.

| Option | Why not, or why |
|---|---|
| Leave expired requests out | The worse the network, the better its waits look. |
| A Kaplan-Meier estimate | It says nothing beyond the last deadline either, and with one deadline it equals the plain percentile below it. |
| Keep the number, and say where it is only a bound | Chosen. No released key changes its value. |

A percentile is a bound if the shortest expired wait is no longer than it. The mean and the maximum are bounds if any request
expired. That needs no threshold for "many".

`by_hops` had the first option's fault, unnoticed: a request with no pair has no hops, so it was in no row. It now counts under
the shortest route that served its sites. A route that never delivered still has no row.

## A trace beyond `duration_ms`

The last 5 s of a 15 s trace ran, and were left out of the waits: the longest read 79 ms and was 1,828. The default now
grows with the tables. The window could have been widened in the audit instead, but a resolved scenario does not know whether
its duration was given, and the engines measure their speed over the same window. So `resolve` decides, and `write_scenario`
leaves out a duration that equals its default, so that it follows another trace.

That alone still missed most of a late peak's deliveries, which came after the last arrival: 2.9 requests a second for 7.0.
So such a scenario is marked `measures_drain`, and its window ends with the run.

## Confirms through a dead relay

The diagram drew a confirm at the network's least delay, which in `crash8` is through the hub, also while the hub was dead. It
arrived 2 ms after it left, over a relay that takes 13. The search now skips what the faults held at that time. Heralds,
leases and commits had the same fault on the pair's own route, and now end at the fault.

## Dropping traces without holes

ramfs and NFS 3 punch no holes, but they do have sparse files. Segment files that are deleted would need neither. But to keep
the unaudited rest of 920 traces under a gigabyte, a segment must be about 1 MB, so even a default run would have thousands of
files, and every reader of a trace would change. So holes stay. Where there are none, the writer copies the unaudited tail into a
new sparse file at its next 64 KB window. That costs it a copy and a sync for each round, which is why it is not the only way.
