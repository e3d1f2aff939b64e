# Checking the promises from outside

## The problem

The auditor reads traces that the product's own hardware layer writes. A mistake that both share would pass, and so
would one between the ledger and a client's socket. So `witness/` was written from the five promises and the manual alone, before
reading any source, and judges nothing but the lines that clients sent and got.

## Choices

**Perfect hardware for five sites of six.** At the default fidelity about one bit in twenty is wrong, and a rare broken
pair hides in that noise. With `link_fidelity = 1` and no depolarisation, one wrong bit is proof. Since swap outcomes and
bits come from each node's own hidden bits, this lets a client test the `use` promise without ground truth. One noisy
site keeps the stated fidelity and `min_fidelity` under test.

**Ask the site whether it has reconciled.** No ledger may lose both disks together. A fixed gap between wipes would be
wrong whenever a partition delays reconciling, and the witness would then blame the product for a documented limit. The
manual says that commands which name a peer wait for reconciling, so an answered `ask` for each peer is the signal.

**Durability by recall.** Reading ledger files would need their format. After a last SIGKILL of everything, both sites
must instead repeat all that either ever said.

**Demand `opened` only of a listener.** It is never sent again, so a client that was away misses it rightly. A connection
counts as listening if it heard another pair open at least `fade_ms` earlier.

**Be the subreaper.** `up` detaches its host. Finding it again by its command line could hit somebody else's process. As
a child subreaper the witness keeps it among its descendants, and kills only those.

## What it found

No bug in the product. 24 runs of 45 to 90 s of faults, on 1 to 4 hosts and at speeds from 0.25 to 2, compiled, on a
machine that was heavily loaded by other work, gave 61,244 requests and 289,941 pairs. There were 748 faults, among them
217 wipes and rollbacks, 72 blackouts and 24 hosts replaced by empty ones. Every check held. I had expected trouble
from cursors after a rollback, and from replaced hosts.

Doctored records show only that a check can fail. To see whether a real bug reaches the record, seven bugs from
`tests/planted.py` were run under `--seed 1 --seconds 25 --speed 0.1`:

| Planted bug | Caught by |
|---|---|
| Tell before both disks have it | `identities`, `outcome`, `durable`, `statuses`, `order`, `resuming` |
| Swapped order | `order` |
| A wrong correction | `entangled` |
| Open without the other lease | `entangled`, `recovery` |
| Reuse an identity after a restart; two outcomes | The gateway crashed, so the run ended with status 3. |
| A dropped request | **Nothing, at first.** Now `answered` and `outcome`. |

The miss was mine. A command whose connection broke is excused, and the last blackout broke every connection. Submits
that had hung for 190 s were sent again and answered. That blackout now excuses nothing. The first 16 of the 24
runs had the weaker rule.

## Were the fault checks loosened?

The explorer's check of recovery and the drain allowance were changed by whoever was making them pass. To test that, I
put the old limits back in a copy and planted stalls under both. Each figure counts failing schedules out of 100.
Schedules that took over 1.5 s of CPU, 1 to 11 of them, were cut short and are not counted.

| Planted stall | Schedules | Old limits | New limits |
|---|---|---|---|
| None | seeds 0 to 99 | 0 | 0 |
| An end never forgets a blocked link | the same | 18 | 18, the same seeds |
| It forgets after 200 beats, not 6 | the same | 10 | 9 |
| A ledger never sends a letter again | the same, at 5% loss | 79 | 75, with 3 more cut short |
| A failed link is never tried again | the first greedy ones | 14 | 15 |
| A chain that lost a herald is never tried again | the first lossy ones | 31 | 29 |

| Change | Was the old check wrong? | What it gives up |
|---|---|---|
| The calm gains `fade_ms` (11a6a79) | Yes. A restarted node must wait that long. | Little. It doubles the calm in 45 of 3,000 schedules. |
| A longer deadline under loss (11a6a79) and under greedy (dd55eb8) | Yes. One try can cost a lease or a memory's life, which the old unit left out. | A slowdown that is large but finite. The check never measured speed. |
| A chain's chance counts every round's heralds (79ea1a6) | Yes, as an estimate of this protocol. | 453 of 4,879 probes are excused, up from 422. It does accept that one lost herald aborts a chain. |
| The drain allowance grows with loss (c43630c) | Yes. No promise says when an outcome comes. | Nothing. It is finite, and a request that is still open is a violation. |
| Two regression tests got new workloads (dbf9145) | Yes. With its fix taken out, the old clock test still passed, and so did the calendar case that was dropped. | Nothing. Both new tests fail without their fixes, and the old ones pass today. |
| The cluster tests wait 240 s, not 70 (58dfb3d), and `amnesia` runs at a fixed 0.5 (9da4435) | They were slow, not wrong. At `auto` it passed twice, in 37 and 52 s, at a speed near 0.2. | Nothing in the assertions. On a busy machine 0.5 is the harder test. |

Nothing needed tightening. But no test showed that the check of recovery can fail, so the first stall is now one.

Two of my planted stalls were caught under neither limit, because they were no stalls: a booking that is put off past its
deadline is simply made again a beat later. One blind spot is as old as the explorer. On a lossy channel, which 46% of
schedules have, a probe that is refused as `unreachable` is excused.

## The shared-memory clock and the write log, checked from outside

I read both for races, and then tried what I suspected on compiled builds of 1d120c0, c44a3ef and 3f4c56f, on 1 to 8
cores and on one to three loopback hosts. I expected lost wake-ups, since a process can die between taking a node from a
queue and waking it. I found none: whoever is about to be woken is marked awake first, and `leave` wakes all those again.

| Trial | Result |
|---|---|
| 123 random networks without faults, with loss, jitter, microsecond links and separate parts | 122 wrote exactly `sim`'s traces. The other is the third finding below. |
| 68 runs, two of them `continental`, with about 20,000 real kills and stops of nodes, fork servers and the write log's processes, and stops of hosts | None hung, and the 66 that were audited had no violation. Six raced to their end, as in the first finding; in two of those my signals then killed the audit. In two others, on three hosts, time stood still for a second after the signals had ended. I did not find out why, and both drained cleanly. |
| 8 clusters with wipes, rollbacks and kills of sites and of the write log's processes, each then killed whole and resumed | No violation, and nothing unsettled or unchecked |
| 3,000 fresh explorer cases, from seed 7,310,000 | No failure |
| Both examples at three speeds, on one host and on three, with idle cores | Every pair was used |

Every fault that I found lay where simulated time meets wall time. These are the figures before any fix.

| Finding | How it showed |
|---|---|
| While a node was really stopped or dead, the others were idle, so time raced. | A SIGSTOP of one wall second used up a run of 20 s and its drain: 342 delivered in place of about 15,000, and 64 unsettled, with exit status 0. 1fd52f6 cured that. After it, a stop of 13 s or nine kills in a row still cost over 400 simulated seconds. |
| The limit of 120 s on standing still counted time in which the host did not run. | A run gave up at once when a second host came 128 s late, and when it was continued after being suspended for 122 s. |
| Hosts that share no link have separate clocks, and the idle one reached its drain's deadline first. | It ended the run with the other's requests open. The audit blamed the network, as it did for any run on several machines. |
| A host that stalled for over a second changed the figures, and the summary did not say so. | After a stop of 2.5 s, `demo` on three hosts gave 322 a simulated second against `sim`'s 366. Only 0.32% of messages were late. |
| At a given speed on busy cores, leases ended before a program could answer. | At `--speed 1` beside two busy loops, `teleport.py` used 2 and 0 of 300 pairs, against 77 and 243 at 2da377c. Holding time for an open pair, as `auto` does, gave 222 and 158. |

## Were the tests that changed with them loosened?

One was. The outside check's test drew a loss of 2% at 2da377c, and was then given `--loss 0` for the sake of the new rule
about calm. 2fce26f runs it on a lossy cluster again. I planted a bug where the table says so, and judged the rest by reading.

| Change | Verdict |
|---|---|
| The letter from before a wipe has new timing | Stricter. It now fails without the boot fence, which I planted. |
| A relay that dies between its commits stays down for 60 ms, not 5 | Right, since a query now saves the pair after 5 ms, and that case has a test of its own. It fails if a void pair is never told, which I planted. |
| A death while reconciling is tried at every moment, not the first five | As strict. |
| The planted dropped request and untold void pair | The auditor still catches both. |
| The clock's tests are gone | So is that clock. The mark's successor fails if the limit may pass the mark, which I planted. |
| The full-disk test no longer has other sites deliver | Right, since a machine's sites share one write log. It does give up that one site's disk fails alone. |
| Far too fast, CPU hogs and the comparisons with `sim` | Stricter: they ask for the same traces. With `write_survives`, they do not cover a kill that loses a write, which `run` cannot do. |
| Ctrl-C exits 1, and a crash no longer ends the run | Both follow from changes that were intended, and the successors check more. |
| The outside check asks for a whole `hold_ms` only in the calm | Right, since a late commit must now open its pair. A forged record shows that the check can fail. |
| The slow reader, shrinking, the large clock error and Student's interval | The same checks. `min_fidelity = 0` restores the old workload, and the clipping of intervals has its own test. |

## The last fixes, checked again

Compiled builds of e9fdd07, c9fac8f and 558aa4d were tried from outside, on 8 to 24 busy cores.

The outside check's list covers the five promises of the README. It does not reach, or name among what it
cannot see, four smaller ones: that a window lasts `hold_ms / speed` of wall time, that a drain refuses new requests, that
100,000 keys are remembered, and that `run` writes `sim`'s traces.

| Trial | Result |
|---|---|
| 20 runs of the outside check, with 50 s of faults: seeds 88101 to 88112, 88201 to 88204 and 88301 to 88304, four of them at 558aa4d. One and three hosts, a loss of 0 to 2%, fixed speeds and `auto`. | Every check held. `calm` was excused only under loss. |
| Three whole runs of `continental` and one `up`, with 75 real kills and 77 stops of relays and sites | No violation, and all 1,014,264 accepted requests were delivered. `node_crashes` equalled the kills in each, and no node died of another signal. |
| Lines of 300 hops under three orders and with every relay killed, hubs of 1,000 sites, 500 and 1,024 memories, 60,000 pairs, a grid that dies whole and names of 90 accented letters, with Python's checking allocator | No crash and no violation. `run` wrote `sim`'s traces, on the grid with `write_survives`. Lines of 2,000 and 5,000 hops passed in `sim`. |
| An outside request for 100,000 pairs under a key of 48 quotes and backslashes, with a wipe halfway | Both sites heard the same 100,000 pairs in the same order. Longer keys were refused. |
| A hub of 300 sites, half of them wiped at once and then all killed | `run` was clean, after 77 s. I stopped `sim` after 120 s. A wipe of half of 100 sites costs 5 CPU seconds, and of 200 over 30, at 2da377c too. |
| 132,000 fresh explorer cases: 32,000 from seed 91,400,000, 30,000 from 92,500,000, 40,000 from 93,600,000 and 30,000 from 94,700,000. The last two had 1f62efc's change. | Nine failed, as below. |

I expected crashes from the odd shapes, and nothing from the explorer, which had passed 100,000 cases in a row. It was the
other way round. Eight of its nine failures were false alarms of the auditor, after both disks of a ledger had been lost.

| Seeds | Cause |
|---|---|
| 91400629, 91408611 | A rollback brought back a dead branch, whose length passed for a restored ledger. So the auditor missed that the other disk's loss came too soon. 1f62efc cured it. |
| 91415458, 91421813, 92506213, 92509817 | An outcome that had been lost with both disks was held against a later void pair. 1f62efc cured it. |
| 94718610, 94728165 | A verdict outlived its request's entry, so nobody was told of that pair. The auditor took the skipped place for disorder. |
| 92511699 | It is slow, not endless: it passes after 76 CPU seconds, against a limit of 60. With microsecond links and a clock error of 3 ms, one relay declines 278,000 bookings in 0.6 simulated seconds. I suspect that a declined booking is sent again too soon, but did not prove it. |

| Earlier finding | Now |
|---|---|
| Time raced while a node was stopped. | A stop of one second leaves 10,400 delivered and none unsettled. A stop of 13 s passes the documented bound of 10 s. It leaves 595 delivered and 64 unsettled, with exit status 0 and a warning about the rates. |
| The limit of 120 s counted a suspension. | Fixed. The late host and the suspended run both end with status 0. |
| An idle host ended another's drain. | Fixed. Both engines deliver the same 5,004 pairs. |
| A host's stall changed the figures. | Fixed. Both engines give 366 a simulated second. |
| Leases ended before a program could answer. | Not fixed at `--speed 1` beside two busy loops. `teleport.py` used 2 to 82 of 300 pairs in eight runs, against 0 to 300 in six at 2da377c. That speed is four times what the manual allows for this hold. It used 290 at `auto`, all at 0.25 and at the default, and 271 to 300 on idle cores. |

| Changed test | Verdict |
|---|---|
| The lower bound on the summary's speed | Too loose. I planted a summary that was 3% low, and every test of the speed passed. Two new tests in `test_pace.py` fail on it. They give a real host a wall clock that runs only while its nodes are idle, and ask for 1% again. |
| A second machine no longer excuses a one-sided pair | Stricter. The outside check's runs on three hosts raised no false alarm under it. |
| "No answer without the commit" expects an assertion | Stricter. Without the guard, the transcript shows both ends confirming a commit that neither had. |
| "Only a free memory is loaded" expects `OverflowError` | As strict. It is the same memory -1 in a trace record, refused by another writer. |
| The stopped node's test, the launcher's death, the full disks, and `crash8` and `amnesia` with no given speed | By reading, the same assertions or more. |

## The slow case, seed 92511699

Its relay declines 278,000 bookings, over links of a few microseconds. We guessed that a start beyond the calendar's reach was
being handed back as its own hint, and capped the delay. That changed nothing, and the reach there is 12 s, so the cap was not kept.
Time advances and every request ends, so it costs CPU and no promise. The likely cause is that a declined booking is sent again
one round trip later, by sites with ten times their relay's memories.
