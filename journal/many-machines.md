# What bounds the speed on many machines

## With clocks that followed the wall (2da377c)

All figures in this section are `continental` on virtual machines of 8 cores, with a round trip of 2.4 ms between them; one run each, and
runs of the same code differed by up to a fifth.

**The vault.** Its first form had a thread and a SQLite file for each site. On 4 machines it took 56% to 98% of a core at
about 1,400 writes a second. One file, and one thread that commits whatever has arrived, took 28% to 37% at a higher speed.

**Round trips, not cores.** 15 machines first gave speed 0.30, against 0.25 on 4, with the cores half idle. Nodes wait for
their neighbours' promises and for their disks, so there were two suspects. Both were guilty:

| Change, on 15 machines | Speed | Delivered per simulated second |
|---|---|---|
| None | 0.30 | 21,250 |
| No mirrors (not safe; only to find the bound) | 0.55 | 21,160 |
| Cut only slow links | 0.40 | 21,370 |
| That, and never wait for a disk | 0.63 | 20,340 |
| That, and wait once a write has taken twice `disk_ms` (chosen) | 0.50 | 20,910 |
| That, and wait at three times `disk_ms` | 0.41 | 20,920 |

The first and the chosen row are whole runs; the others had windows of 1.5 to 3 simulated seconds. Never waiting is fastest,
but is 4% off `sim`. Twice `disk_ms` is when the next write could start anyway, and costs 1.6%.

Placement first weighed a link by the inverse of its delay, as if the cost were a sum over cut links. It is nearer a maximum:
the quickest cut link sets everyone's pace. With a high power of the round trip (we tried 3 and 5, and took 4), the quickest
cut link's round trip went from 2.7 ms to about 5 ms, for some 10% to 20% more links cut.

Not tried: sending a write to its mirror while the local disk syncs, which would save one sync of the three delays.

**A pace that fell to nothing.** On 8 machines, one was paused for 5 s. When it woke, its nodes trailed the clock by less than
makes them jump, the controller cut the speed at every tick, and within two seconds it stood at its minimum, where it stayed.
Our reading is that nodes time their turns, and their patience with silent neighbours, in simulated time, so the slower clock
kept them from catching up. The speed may now fall only slowly below a third of what was lately held. Three hosts on one
machine showed only a dip, to 0.09 without the floor and 0.16 with it; the floor has not been tried on real machines.

**The same collapse, in the drain of a fixed speed.** The drain is always steered, but the floor was kept only under
`--speed auto`. We found this while hunting for a drain that never settles: four hosts on four cores of one machine, 110 nodes,
`--speed 0.6`, which is over twice what they hold, and one host stopped four times for 0.3 s. The nodes entered the drain far
behind, and the speed fell to its minimum and stayed there for 16 s. Now the floor starts from the lesser of the user's speed
and the opening estimate; the user's alone could be far more than the machines hold. That run went from 29 s to 9.8 s, and one
at `--speed 1.2` from 26 s to 6.3 s (one run each, on a busy machine).

**Then open: a drain that uses its whole allowance.** Twice on real machines a run went on draining with no request open. Runs
on one machine, with pauses, a partition, a power cut and overload, did not show it.
The cause is unknown.

### Whole runs and faults of that version

`swapchain host continental` with default options and the compiled package, one run each. The machines were virtual, with
8 AMD EPYC cores, and their network ran through tunnels that took a third of a core and had a median round trip of 2.4 ms.
No run had a violation, and fewer than 0.01% of messages were late. `sim` delivers 21,250 per simulated second.

| Network | Machines | Speed | Delivered per wall second | Per simulated second | Up in | Audit |
|---|---|---|---|---|---|---|
| `continental` | 4 | 0.24 | 4,930 | 20,890 | 2.3 s | 4.4 s |
| | 8 | 0.41 | 8,480 | 20,920 | 1.8 s | 4.1 s |
| | 15 | 0.50 | 10,490 | 20,910 | 1.7 s | 5.1 s |
| Ten times its size: 9,200 nodes | 15 | 0.060 | 11,630 | 193,600 | 16 s | 15 s |

The large network asked for 3.5 simulated seconds, with a window of 2, and was stopped while it drained, with no request
open. On 15 machines `continental` is bound by round trips, between neighbours and to mirrors, more than by cores.

These faults were injected under `continental`'s load, on four such machines with `--up`. In each, the other machines went
on delivering, and the audit found no violation and nothing unsettled.

| Fault | Audit | Also checked |
|---|---|---|
| A machine paused for 5 s; one cut off for 6 s; wall clocks stepped a minute forward and back | Exit 0 | |
| A power cut, which drops unsynced writes | Its traces' lost span is unchecked | All 40 pairs that a client had been told of, between two sites of that machine, were there in order |
| A machine destroyed, and replaced by an empty one | Its traces until then are unchecked | The same for 120 pairs, restored from mirrors |

Without `--up`, faults have been measured only on one machine: four hosts with a core each, 110 nodes, one run each, at a
speed of about 0.22. The last two rows used network namespaces with an MTU of 1,500 and a loop disk each. No run had a
violation or anything unsettled.

| Fault | Speed | Late messages | Audit |
|---|---|---|---|
| A host paused for 5 s | 0.065 as it woke, 0.22 three seconds later | 0.57% | Nothing unchecked |
| A host cut off for about 9 s | 0.068 after the healing, 0.21 two seconds later | 0.24% | Nothing unchecked |
| A power cut of all four, which were then started again | 0.22 from the restart | Under 0.01% | Every trace until the restart is unchecked |

## With bounds passed over TCP

The new time-keeping and the write log had only been tried on one machine. These runs used four virtual machines of 4 AMD
EPYC cores, and `swapchain host continental --set duration_ms=5000`, compiled.

| Code | Delivered per wall second, in the order of the runs | Per simulated second | Wall time |
|---|---|---|---|
| e90cf6d | 4,743, 4,675; later 3,926, 4,439 | 21,276 in each | 30 to 35 s |
| 9f841ab | 3,855, 3,613, 3,732, 3,885, 4,763, 4,030, 4,132 | 21,276 in each | 32 to 37 s |
| 2da377c | 2,461, 2,432, 2,181 | 20,775, 20,924, 20,946 | 54 to 63 s |

Each run of 2da377c came right after one of the new code, which gave 4,743, 3,855 and 3,613: 1.9, 1.6 and 1.7 times as much. The
first two runs of 9f841ab looked like a loss against e90cf6d, so we took those two in turn. e90cf6d had slowed too, though it was
ahead in both pairs, by 5% and 14%; the next run of 9f841ab was the fastest of all. We put it down to the machines, and
cannot rule out a few percent.

**The endless drain did not come back.** All eleven runs of the new code ended by themselves and were audited clean, the first run after
the machines' start among them. One more was stopped by hand as we changed the series. The three of 2da377c ended too, and none of
them was a first run, so this does not show that these machines would have provoked it.

We had expected the bridge to be the bottleneck, since it is interpreted and shares the host's interpreter lock, and then the
mirrors' round trips. We changed neither, since the new code was faster from the first run. On the one machine that we looked
at, about a third of the CPU time was idle, so waiting still counts for something. We did not find out for what.

### How long to wait for a silent machine

| Patience | Fault of 5 s | Per simulated second | Refused | One-sided pairs | Late | Wall time |
|---|---|---|---|---|---|---|
| 1 s (e90cf6d) | One machine paused | 18,998 | 365 | 28 | 0.05% | 32 s |
| | Two machines cut off from the other two | 19,437 | 158 | 58 | 0.07% | 31 s |
| 15 s (9f841ab) | One machine paused | 21,135 | 0 | 0 | 0.00% | 43 s |
| | Two machines cut off from the other two | 21,215 | 0 | 0 | 0.00% | 42 s |

Nothing was violated either way, but with one second a busy machine changes a run's figures. Only outside clients gain from going
on early, so one second is kept for `--up`. The 0.7% that is still missing from 21,276 is probably the mirrors', for which
a write holds time still for only one second; we did not check that.

### What a power cut of one machine found

We cut the power of one machine under `--up --speed auto`, and started its host again. The pause and the partition had passed, and
so had the same test on loopback hosts. This one found four faults.

**The host came back 33 simulated seconds ahead** (64870a2). A host joins at the latest of the high-water marks, which was two wall
seconds ahead at the *given* speed. Under `auto` that is the cap of 20, while the machines held 0.24. So it joined at 40.1 s with
the others at 6.8 s, its sites were silent, and it gave up after 120 wall seconds. The loopback tests use a speed that is held.

| Option | Why not |
|---|---|
| The others skip forward to the host that joins | Every open request on the healthy machines would expire. |
| Use the measured speed | Not enough alone: an idle cluster does run at 20, and its mark would stay far ahead once it had work. |
| That, and lower the mark again when it is too far ahead (chosen) | It costs at most one more small sync every two seconds. |

**The others all but stopped while it was away** (64870a2). They keep their usual speed during a real fault, and took as usual
any speed that was measured just after time had moved. Our reading is that a small step during the second before the machine
counted as silent made that speed nearly zero: their limit did not move for the whole outage. A speed now counts only after
a whole second with no stall. In the repeat they held 0.15, against 0.22 with all four.

**Eleven endpoints died of SIGSEGV** (4d6e484), all in our allocator's `release`, on the two machines that had links to the lost
one. We suspected the allocator and the endpoints' threads, and both were innocent. `sim` with a quarter of the sites killed showed
nothing. With `PYTHONMALLOC=debug` on the real machines, a core dump showed `_Label`'s deallocator under Python's trashcan. When
frees nest 50 deep, the trashcan puts an object on a list that runs through the collector's header. mypyc uses it for `acyclic`
classes too, which have no header, so it overwrote the 16 bytes before the object. A search for a detour round a quarter of the map
has such chains of labels. Dropping `acyclic` from `_Label` would have left two dozen other classes open to the same, inside
any deeply nested container, so `rare_paths.h` turns the trashcan off for every type without the header. It was no fault of
many machines: any engine could have met it.

**Clients that kept submitting held the drain open** (c9fac8f). In the repeat, the drain took 24 wall seconds and left 2 requests
unsettled. Three clients submitted again each time that they were cancelled, 263 times in all. Sites now refuse new requests once
they cancel. The reason is `unreachable`, since a new one would change the client protocol. A small idle network outruns such a
client, so two tests that we wrote first passed without the fix; the one that we kept holds the drain open with a stopped node. This
fix was tested on one machine only.

## What each failure does now

| Event | What happens |
|---|---|
| The launcher dies | Nothing. The hosts finish, and the summary is in each `DIR/host-RANK`. |
| A wall clock is stepped | Nothing. Only monotonic clocks are used. |
| A machine is paused or cut off | Simulated time stands still while the others wait for it: 15 wall seconds, or one second in a cluster that stays up. If it is back by then, no message is late or lost. |
| It is silent for longer | The others log a `cut` of the links to it, and go on delivering at the speed that they had. When it is back, whichever side is behind skips to the other's time, and logs that as a `pause`. |
| It loses power, or is replaced by an empty one | Start its host again, with the same `swapchain host` command or with `swapchain up --out DIR`. It restores its ledgers and joins, at a time that the others reach in about two wall seconds. The audit lists the lost spans of its traces as unchecked. |
| It stays away | The others drain and audit without it, and the summary names it. Requests to its sites count as `unsettled`. |
| It fails during the audit | The others wait 15 wall seconds for it, and then audit again without it. If it is back before they have finished, even from a power cut, they begin again with it. If it is too late, audit the merged folders. |

Limits:

- A run starts only with all its machines, but a host can join a running one while others are away. If its disks are
  empty, or older than the others remember, it first waits for any machine that may hold their newest mirror, and names it.
- A host that joins while another machine is away waits for that one as the others did, so time stands still once more.
- A machine that has no mirror holds back its ledgers between two of its own sites. That is so if it is the only one left.
  If its mirror fails while all the others are away, it waits for that machine, or for an empty one in its place.
- A ledger is lost if the machines that hold all its copies lose their disks together.

## How the parts work now

**Placement.** METIS cuts the map into one part for each machine. A node weighs by the requests that are expected to pass
it, and by how quick its links are. A link is dearer to cut the more it is used and the shorter its delay, since the injected
delay hides the real network's. With 25 nodes or more for each machine, the hosts first measure their speed for 0.3 s, and a
slower one gets less. Every host's folder keeps the result in `placement.json`, and an empty machine takes it from the others.

**Links.** A process on each machine, the *bridge*, has one connection to each machine that it shares links with. It sends
the nodes' messages together with a time for each link: nothing more will come over that link that is due earlier.
Machines that have nothing to do tell each other when their next event is due, and jump there together.

**Time.** No clock follows the wall, and none is compared with another machine's. A node handles an event once all its
links, to this machine or another, have a bound that rules out an earlier message, just as [on one machine](../docs/running.md). So
a slow network or a slow machine costs wall time and makes no message late. Hosts also send each other a UDP datagram ten
times a second, which says whether they are starting, running or draining. None of them is in charge.

**Mirrors.** Two sites on one machine share a disk. So each machine sends its [write log](../docs/ledger.md#on-a-real-disk) to the
next in the file, which syncs it in `DIR/host-RANK/mirrors.db`. An entry counts once both its sites have stored it, so
the second site's write waits until the mirror has the first site's. Simulated time stands still for that as it does
for a paused machine. If the mirror does not answer within a second, the next machine gets all the disks. Each mirror is
told which machines may follow it, so a host that starts again can tell whether it has found the newest.

**The audit.** Each host reads its own traces and disks, and then checks its share of all chains and ledgers, for which it
fetches rows from the others.

**Security.** Hosts listen on all their addresses. Every TCP connection is mutual TLS 1.3, with a certificate that each
host derives from the run's key, and every heartbeat is a [Fernet](https://cryptography.io/en/latest/fernet/) token. The
key travels only through ssh, and is kept in `DIR/key` for its owner alone. A host answers a fixed set of requests, none
of which names a program or a path.

More machines help less with a network of a fixed size: 16 of them ran `continental` at a speed of 0.8.
