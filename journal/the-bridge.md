# What a real round trip must cost

The figures are from virtual machines of 4 AMD EPYC cores. Their network ran through tunnels on the same cores, with a
round trip of 1 to 3 ms under load. Other tenants shared the hardware: one group of four gave speeds from 0.39 to 0.82
within an hour.

## The problem

At c4320e5 the links between machines were interpreted threads in the host, which sent a packet for nearly every turn.
Four machines had reached only 1.7 times the rate of 2da377c, with a third of their CPU time idle.

Now one compiled process (c472119) has a connection to each neighbouring machine, and sends all messages and bounds for
it a few times in a round trip. With the new [mirrors](mirrors.md) and a protocol that delivers 22% more in a simulated
second, 6505da2 gave 13,326, 12,102 and 14,029 requests a wall second against c4320e5's 5,232, 5,076 and 5,478, in turn.

## The bound

A node cannot pass a time until it has heard that its neighbour has got within a link's delay of it. So each cycle of
links that crosses between machines must cover, in simulated delay, the real time of its crossings. We had taken the
quickest cut link, there and back, to be the tightest cycle. A search for the least ratio of delay to crossings showed
that this is true only of few machines. With more, a cycle goes round a corner where three meet, and takes the quick
direction of each lopsided link.

| Network | Machines | Links cut | Quickest cut link, there and back | Tightest cycle, for two crossings |
|---|---|---|---|---|
| `continental` | 4 | 104 of 2,090 | 5.3 ms | 4.9 ms |
| `continental` | 16 | 352 | 4.6 ms | 4.6 ms |
| Four times its size | 16 | 709 of 8,517 | 5.5 ms | 3.8 ms |
| Ten times | 40 | 1,962 of 21,565 | 5.0 ms | 3.5 ms |

A mirror has about twice `disk_ms`, or 4 ms, for its round trip and sync. So the speed cannot pass about 4 ms divided by
the real round trip, whatever the cores. With 10 ms added we measured a round trip of 13.5 ms, for a bound of 0.3, and a
speed of 0.19 to 0.21. A later run with the same delay, and another placement, held 0.28 to 0.32. At 2 ms the bound is
about 2, and machines of 4 cores run out of CPU time long before.

## Measuring on machines that drift

Whole runs of one build differed by a fifth, which hid every effect that we were after. So a throw-away build changed its
settings every half second, on all machines at once by the wall clock, in shuffled order. Each slot's speed was divided
by the mean of the slots around it. One run of 90 s then compared ten settings, with a standard error of 1% to 3%. The
tables below are from such runs, as gains over the first row. They cannot show an effect that takes longer than a slot.

## The syncs were the cost, not the round trip

On 16 machines, the nodes had only about 230% of the 400% of CPU time. The bridge took 27%, the appender and the mirror
server 30% together, and the tunnels and the kernel's work for packets and disks most of the rest. The appender began a
batch as soon as the last was done, so its cost, and that of the mirror's packets, was the same at any speed.

| Least wall time between two batches; 16 machines, fourfold network | Gain |
|---|---|
| None | |
| 0.8 ms (another run) | 5% |
| 2 ms | 21% |
| 3 ms | 24% |
| 1 ms, and 3 ms between two messages to the mirror | 24% |
| 2 ms, only if there is work for every core | 27% |

A fixed time would cap the speed of a large machine, so the gap is three quarters of `disk_ms` at the present speed. A
gap that grows as the speed falls could feed on itself, so it applies only while every core has work, and is 4 ms at
most. One host on 4 cores gained 12% from a gap of 2 ms too, as the mean of ten machines.

The first form (856d5c5) looked at the cores four times in a gap, and ended it if one was idle. That gained 18%, and
looking once (6505da2) gained 26%: cores fall idle for a moment all the time. Twice the gap was no better than the first form.

## How much to hold back

Two things spend the delay that must hide the real round trip. A node is woken only once it can go some way, which was
half of the round trip of its quickest links. And the bridge waits between two packets, for 5% of the round trip of a
machine's quickest link when idle, and up to 40% when either machine is busy. Sending at once cost 12% to 22%, except with
10 ms added, where it gained 9%.

| | 4 machines | 4, with 4 ms added | 4, with 10 ms added | 12 machines | 16, fourfold network |
|---|---|---|---|---|---|
| A half, and the gap by the square of the busy share | | | | | |
| A quarter | 6% | 8% | 9% | 3% | 3% |
| The gap by its sixth power | 10% | 6% | 4% | 1% | 6% |
| Both (chosen, dc1e4cb) | 8% | 15% | 14% | 7% | 8% |
| The sixth power, and a fifth only for nodes with a cut link | 13% | 13% | 15% | 5% | 3% |
| A quarter, and a gap of at most 20% | 9% | 14% | 15% | 11% | -3% |

The last row is as good until one machine is saturated, and then its packets come out of everyone's speed: it lost 11% in
a run on 40 machines of which one seems to have been overloaded. Three quarters in place of a half cost 48%. One host keeps
the half, since a quarter [was slower there](taking-turns.md).

## What gained nothing

| Try | Result |
|---|---|
| Nodes at a lower priority than the bridge and the appender | Speeds of 0.48 and 0.47, against 0.54 and 0.51 |
| Cores that do not spin while they wait | 0.52 and 0.43, against the same |
| Sites that do not wait for the mirror (not safe; only to find the bound) | 0.49 and 0.50, against the same |
| The bridge's loop as a thread of the host (336445b) | A mean of 12,830 a wall second against 12,160, over six pairs of runs on 4 machines |

We expected the thread to lose to the host's interpreter lock, and it did not: it was ahead in five of the six pairs, by
less than runs differ. The process stays because it is started again if it dies, and nothing that the host does can hold it up.
