# Exploring with outside clients

## The problem

At 2da377c the explorer passed 100,000 schedules, and yet a cancel made the two ends differ with no fault at all. It had
no outside clients, so it had no cancels. It also passed with the ledger's `to_boot` fence removed, and with the rule that a
restarted node ignores old chains removed. And its only judge was the auditor, for which a one-sided pair was always legal.

## Choices

**The real gateway, on a Unix socket.** Three ways to get outside clients into `sim`:

| Way | Against it |
|---|---|
| Call `Endpoint.submit` and `cancel` from a small listener | Keys, cursors and the replay after a restart live in the gateway. They would go untested, or be written twice. |
| The gateway on loopback TCP, unchanged | The kernel may defer delivery, so a case would not replay. Not tried. |
| The gateway on a Unix socket (72ce90e) | Six lines of hooks. Delivery is immediate, and a test shows that two runs give the same lines. |

The third was built. Its first finding (below) was in the gateway's replay, which the first way would not have run. The
client is an alarm of its site, because a station runs ahead of the others by a link's delay and so cannot be polled from
outside in time to use a pair.

**A script beside the scenario.** A schedule used to be an ordinary scenario, which `sim` could replay. Cancels and full
disks could have become scenario keys, but then `run` would have had to support them too, for no user's benefit. So they are
in `script.json`, as the client protocol's own messages, and `explore --replay` runs both.

**A void pair needs a cause.** The checks look for one among the faults, with the exact times that `sim` gives. The same goes
for a lost ledger, which used to be excused whenever the auditor said that both disks were gone. Now the second disk must
have been lost before the first site had answered its client about that ledger again.

**Probes retry.** On a lossy channel, a probe that was refused as `unreachable` used to be excused. One refusal is indeed
legal, since three lost pings look like a cut. But a client can ask again, so the probe now does, until its deadline.

## Making it find things

Each row is a one-line change to the protocol. The counts are failing schedules, from seed 0, as the generator then was.

| Change | First generator | What helped | After |
|---|---|---|---|
| None: the protocol of 2da377c | 3 of 400 one-sided with no fault, 67 void though opened at both ends, 7 with no verdict | | |
| A cancel stops a leased half | Found late: 41 s of search, against about 10 for the others | Faultless schedules have twelve requests, and half are `leased` | 4 of 150 |
| No `to_boot` fence | 2 of 300 | The sequence runs more often where there is no other fault | 5 of 200 |
| Old chains are answered | 3 of 100 | | |
| An end never asks again | 0 of 400 | Schedules of their own | 7 of 150 |
| A late commit is withheld | 0 of 150 | The same | 2 of 150 |

**The fence needs two restarts.** A stale letter to an earlier life does no harm unless it says how much to restore. So the
peer's *first answer* to life 2 must be held up, life 2 must go on and write, and life 3 must get that answer before any fresh
one. In `sim`, a message on its last link dies with its receiver, so the delay must be on an earlier link. The sequence
works out when that answer leaves, and slows one link for those microseconds. "First generator" above already has it.

**Old chains cannot be caught by a promise.** I looked for a broken promise and could not construct one. A booking is also
ignored once its first load is due, and before then no earlier life can have contributed. So the Rule is a second line of
defence, and the explorer checks it as stated: no load and no abort in a trace may name a chain from before that life.

**Lost commits took three tries.** Thirty brief cuts at random times found nothing in 150 schedules: most had under three
outside `keep` pairs, and none of those lost its last message. Eight requests, each with a cut aimed by its timetable, gave 1 in
150, because the first cut marked the link down and the other requests were refused. Twelve, spaced ten beats apart, work.

**Shrinking left 14 of 16 nodes.** Any change of the map changes all luck, and a relay on the only route cannot just be
dropped. It now also bypasses a relay, and tries three seeds for each smaller map. Both planted bugs of the test then shrink to five nodes or fewer.

## What it found

21,000 fresh schedules ran compiled on 8408540, 5e1ea63 and 7e0dc10, at 73 to 93 ms of CPU each. Three failed.

| Seed | Failure | Cause |
|---|---|---|
| 105772 | `order` | The auditor's. After both disks were lost, the gateway told pairs again, and the auditor skipped some without counting their places (141e37b). |
| 210841, 212096 | A pair both `delivered` and `void` | The ledger's. A follower had restored both streams into memory, but not yet stored them, when the sequencer lost its disk. It offered all of its copy, but only the stored part of its own stream. So the sequencer got verdicts without their reports, took those for new when they came, and voided them. |

The second needs a slow or full disk and two losses close together. A sequence aimed at that state failed in 17 of 92
schedules, and in none of 575 once restored entries were offered too.

## What it got wrong

- `restoring` failed once with a clock error of 20 ms. The ledger was back. The client's question was queued behind a
  `submit`, for which a new life has no identity until twice the clock error has passed. The limit now allows for that.
- Two of 500 schedules were `endless` when interpreted. One had 40 greedy chains on links of microseconds, where a blocked
  chain goes on trying until it fades: 94,000 heralds in 10 simulated ms. The other had holds of 66 ms in a calendar with
  slots of microseconds. Both are costs of the product and not stalls. Outside clients now avoid them; built-in ones do not.

## After link repair, late rounds and the queue before acceptance

These changes each had their own tests, and had never been searched together. Of 28,000 fresh schedules on d737035, nine failed.

| Seeds | Failure | Cause |
|---|---|---|
| 913768 and seven more | A lone probe was refused as `overloaded` | The pause after an expiry was a multiple of the *next* request's deadline. A request with 239 s waited 179 s in an idle network because others with 0.4 s had expired. |
| 934831 | After a plain crash, a cursor named another event | Replay took a request's identity for its place in the ledger. That had been true until requests could wait for admission. A restarted site met a void before its request, and left it out. The ledger and the traces were right, so only a client could see it. |

A clean search proves little about a path that it seldom takes, so we planted bugs in the new code. A restarted end that
waited for only one of its peers passed all 400 fixed schedules: ordinary leases are over before a site has reconciled.
Schedules with long leases and instant restarts (`held_pairs.py`) now find it. Then 20,000 more passed, of which 3,554 had an end
that loaded before its old halves had faded, and 7,029 a request that waited for admission in vain.

Paced routes (b356b16) brought one more, in 5 of 16,000 schedules, all with clock errors far longer than the links. A lone request
expired without a single chain. Bookings that were too late to send had been counted against their route at every retry, faster than
time paid that off. Two others were false alarms: a probe was refused behind another that took 57 s on a very poor route, and a pair
that fell back as its window closed gave the other end a negative time in which it should have asked.

## The outside check

**A crash is ruled out by a connection.** "Delivered unless an end crashed" needs to know of crashes, and a `when` fault
fires at a time that no client is told. But a connection that heard both a pair's opening and its request's end proves that
its site lived through. That needs no knowledge of the faults at all.

**The calm comes first.** After faults, lateness and blocked links linger for an unknown time. Before any, `status` shows
whether a single message was late.

**The fork server is the parent of a node that was just restarted.** After one fork server has died, the parent of an older
node is the host, and killing that is another fault.

On 2da377c, `--seed 1 --seconds 30 --hosts 3 --speed 0.1 --loss 0` broke eight checks. `calm` had 282 void events. `verdicts`
had 271 pairs that were void after opening at both sites, and 213 with no verdict. `survived` failed for each SIGKILL. The host that
was replaced after two wipes lost its ledger, which broke `durable`, `keys`, `order`, `resuming` and `outcome`. The product's
own audit of that run found no violation.

A longer run there, `--seed 6 --seconds 70 --speed 0.5 --loss 0.01`, also broke `restored`: five of eight ledgers took from
over 400 to over 1,000 ms. With the fixes, the slowest of 64 took under 300 ms.

Of eight runs on 1 to 3 hosts with the fixes, two failed. In one, every
client's check held, but the auditor called a void pair causeless: after a replaced host, it took a lower bound on the
verdict's time for an upper one (10cc5ac). The other was my own mistake. To signal only its own processes, the check listed its
descendants, and that list misses a node whose fork server is just dying. It now walks up from the node instead.
