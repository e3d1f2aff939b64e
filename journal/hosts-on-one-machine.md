# Four hosts on one machine

## The problem

Four hosts of 8 cores should deliver 80% of what one host of 32 does. At c4320e5 they delivered 38%. With the compiled
bridge and one mirror stream for each machine, d737035 reached 75%, 75% and 57%. We tried twice to close the rest, and failed.

All figures are requests per wall second on `continental`, from `benchmarks/hosts.py`, on a virtual machine of 32 AMD EPYC
threads that ran nothing else. Its host had other tenants. Four hosts feel that far more than one does, since all wait for
whichever has lost a core: two like runs in a bad minute gave 16,243 and 6,217. Every run was audited, with no violation.

## Where the cores go

These are percentages of all samples of `perf record -a -g`, over 2.5 s of one run each, at b09d6a8.

| | Four hosts | With 2 ms |
|---|---|---|
| Idle, spinning, or looking for a ready node | 19 | 23 |
| Appenders, with their mirrors' clients (1.1 for one host) | 3.5 | 4.7 |
| Mirror servers | 2.8 | 3.1 |
| Bridges | 2.9 | 3.3 |
| Hosts, and the relays that add the 2 ms | 0.9 | 3.5 |

The first row was 17 to 21 on each of the four hosts, so no one of them is the slow one.

## Two tries

**Fewer syncs and messages.** On 6 cores the appenders and the mirror servers took 22% of all samples, so we expected much from
larger batches. But each of them does as many rounds as the disk allows, whatever the number of cores, and on 32 they take 6%.

**Prompter services.** On 6 busy cores, `/proc/PID/schedstat` showed the bridge, the appender and the mirror server waiting for a
core 1.5 to 2.7 times as long as they ran. Real-time priority removed that wait, and gained nothing. So a short time slice, which
needs no privilege, could not gain either.

The rows were taken in turn, three times, over 3 simulated seconds. The mirror's gap and the slices are in 977dda4.

| Change | Four hosts | With 2 ms | One host |
|---|---|---|---|
| None | 22,909; 30,237; 26,601 | 17,719; 19,468; 19,958 | 49,084; 47,203; 46,635 |
| 1 ms between messages to the mirror | 25,193; 31,048; 30,873 | | |
| Slices of 0.1 ms | 24,264; 30,606; 26,702 | | 45,682; 41,903; 47,084 |
| Both | 30,785; 27,741; 30,883 | | |
| Both, and 0.5 ms between the log's syncs | 31,353; 28,348; 30,360 | | 46,466; 44,043; 46,567 |
| The two gaps, and real-time priority | 30,211; 29,659; 27,725 | | |
| Real-time priority alone | 26,221; 28,651; 27,892 | | |
| Both, and the bridge's busy gap at 0.15 for 0.4 | 31,377; 31,007; 32,262 | 20,904; 18,719; 21,939 (no mirror gap) | |

The time that the virtual machine's host took from it explains more than any row does. Of the four-host runs with no added
round trip, all eleven that lost under 0.6 core-seconds gave 30,200 to 32,300, whatever the change. We kept none of the changes.

With 2 ms, one run each gave 18,363 as it was, 20,368 with no mirrors, and 21,550 with the folders in memory. So the disk and
the mirrors are each worth a sixth at most.

## The bottleneck

It is the wait for bounds at the borders. Four hosts hold a speed of about 1.2, and 0.78 with 2 ms added. If one loop across a border sets
the pace, then those two figures make it 4.5 simulated ms long, which is about the round trip of the quickest link that is cut. With
nothing added, that loop takes 3.7 wall ms, where one host needs 2.4 for as much simulated time. This is a fit to two points, and we did not
trace the loop itself. Each crossing passes a node's turn, the bridge's gap, two bridges and a core's queue, and a host that waits cannot
lend its cores to another.

We did not try letting a border's nodes go first in the queues, or letting nodes write to another machine without the bridge.

## The result

Each row was taken in turn, with whole runs. Those with 2 ms had 6 simulated seconds at d737035, and 5 at 645ca2f.

| | One host of c4320e5 | One host | Four hosts | With 2 ms |
|---|---|---|---|---|
| d737035 | 30,515 | 38,887 | 29,302 (75%) | 16,585 (43%) |
| | 39,294 | 39,572 | 29,585 (75%) | 17,377 (44%) |
| | 38,813 | 41,780 | 24,018 (57%) | 13,898 (33%) |
| 645ca2f | 30,320 | 17,536 | 21,646 | 19,913 |
| | 36,696 | 41,649 | 29,404 (71%) | 24,095 (58%) |
| | 43,531 | 46,102 | Not run | 22,155 (48%) |

In the fourth row, the virtual machine's host took 67 core-seconds from the one host and 41 from the four, against under 4 in
the last two rows. So we give no share for it. At 645ca2f one host, four hosts and `sim` all delivered 25,750 a simulated second.

Between the two commits the appender came to wait for larger batches (856d5c5), and the bridge to pass bounds on sooner
(dc1e4cb). Both were chosen on real machines. The rate with 2 ms rose by about a third, and that without did not move.
