# What a failing machine costs

For `run`, [recovery](recovery.md) replaces this. For `up`, [takeover](takeover.md) replaces what it says of a machine that stays away.

**Question.** Pauses, partitions and lost machines had passed with several hosts on one machine. Only real machines drop
unsynced writes, go silent without closing their connections, and come back empty. All runs here are
`swapchain host continental`, compiled, on four virtual machines of 4 AMD EPYC cores, with a round trip of about 2 ms. Their speed
drifted: the same undisturbed run took from 20 to 31 s within an hour. So compare wall times only loosely.

| Fault | Wall time | Per simulated second | p99 wait of untouched requests | The same under `sim` |
|---|---|---|---|---|
| None | 29 s | 25,858 | 814 ms | 814 ms |
| Paused for 5 s | 38 s | 25,858 | 570 ms | 570 ms |
| Cut off for 5 s | 39 s | 25,858 | 802 ms | 802 ms |
| Power cut for 5 s | 42 s | 25,243 | 810 ms | 794 ms |
| Replaced after 43 s, with `duration_ms=50000` | 131 s | 23,739 | 768 ms | 792 ms |

This table was measured with the code for many machines of
85d50ca, on the protocol of b4b60b8. Waits are in simulated time, which stands still while the others wait for a machine. In wall
time every request that is open then, touched or not, waits as long as the fault lasts, up to 15 s.

A power cut is not free of everything but time. The machine's nodes lose their memories and its built-in clients their open
requests, so the run delivered 2.4% less. Its sites' traces lacked 2.3 to 2.6 simulated seconds, which is the five wall seconds
between syncs plus the jump to the high-water mark. Some relays' gaps began at time zero, and we suspected the sync. Those that we
looked at lie on no route, and had recorded nothing.

## Faults that outlast the others' patience

| Fault | Code | Result |
|---|---|---|
| One machine paused for 19 s | Just before fb27f0c | Nothing unchecked or unsettled. 23 requests were refused as `unreachable`. |
| One machine cut off for 19 s | 9711e01 | The same, with 35 refused. The untouched requests' p99 wait was 552 ms, and 558 ms under `sim`. |
| One destroyed, and an empty one started in its place 43 s later. 50 simulated seconds. | As in the manual | The run took 131 s, with nothing unsettled. 1,008 requests expired. All 892,791 untouched ones were delivered, with a p99 of 768 ms, and 792 ms under `sim`. The lost machine's traces until then are unchecked. |
| One lost for good. Later a second has a power cut, and later still comes back empty. 50 simulated seconds. | 9711e01 | The second joined both times, with nothing in the first one's place. All 576,062 requests that touch neither were delivered, with a p99 of 660 ms, and 810 ms under `sim`. 788 others stayed unsettled. |
| Under `--up --speed auto`, a power cut, and then another after which the folder is deleted | As in the manual | Ten outside clients asked between two sites of that machine. All 1,019 pairs that they had been told of were there afterwards, in order. |
| `--drop-traces` for 40 simulated seconds, with no fault | Just before fb27f0c | It was audited clean, 28 s of it while it ran. See [the rounds' priority](dropping-traces-on-many-machines.md#rounds-at-the-nodes-own-priority). |

**A host that joined slowed all the others** (4ede481). The first run with a machine lost for good took 460 s for 30 simulated seconds. While a machine is
away, the others keep the speed that they had, so that an outage does not last for ages of simulated time. The host that joined
had never measured one, and used the first guess of 0.1, against the 0.8 that the machines held. Tests under `--up` run at 0.1
anyway, so none saw it. Letting such a host set no pace would do only while a neighbour still sets one. So heartbeats now
carry the usual speed. Such a host still waits its own 15 s for the missing machine, which costs only time.

## Random faults

Faults that we had timed all fell in the load. So we ran short runs back to back, and struck a random machine about every twelve
seconds, whatever it was doing.

| Faults | Runs | What they found |
|---|---|---|
| Power cuts, pauses, and partitions in one direction or both | 18 | Three power cuts [fell in the audit](failing-during-the-audit.md#coming-back-in-time), and left a whole machine unchecked. |
| Power cuts, after that was mended | 9 | Five hosts came back during the audit, and each had its part in it. One run never began: a host that lost power while it waited for the others refused its own folder as not empty (bf6cbf4). |

No run had a violation, and every accepted request had an outcome. Three runs counted 8 to 38 requests as unsettled, which we first took for a loss.
In each, the outcomes add up to the accepted requests. So these were submitted and never accepted, by clients that lost power with
their site.

## The launcher's death

A launcher starts its hosts through ssh, and none can attach to a running `run`. We did not use ssh on these machines. So this was measured with four hosts on three cores of one machine, by
`benchmarks/machine_faults.py launcher continental`, at 645ca2f. The launcher and its logins were killed after the warm-up. The hosts
finished by themselves, with nothing unchecked. The requests that do not touch the third host had a p99 wait of 582 ms, as under `sim`.

## Twenty runs in a row

After the last of these changes, 645ca2f ran `continental` twenty times back to back, with the seeds 101 to 120 and no fault. Every host of every
run ended by itself with status 0, within 34 to 44 s. No run had a violation, a late message, or anything unsettled or unchecked. They
delivered 25,701 to 25,798 requests per simulated second.
