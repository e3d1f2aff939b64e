# Fewer one-sided pairs when a relay crashes

Falling back has since been [taken out](bugs/pair-the-other-end-never-received.md), because it broke the first promise.

## The problem

With [second routes](second-routes.md), a relay's crash on `continental` still left 1.28 pairs open at one end only. Riding leases
made more pairs `confirmed`, and late rounds spent the slack that second copies need, so by d737035 it was 1.69. The aim was 0.6, with no
loss of rate, CPU time or `confirmed` pairs.

All figures are from `benchmarks/relay_crashes.py`: 3 s of `sim`, in which 200 relays die, one every 10 ms, each for 200 ms. One
run's count moves by about 10%. The script sorts the pairs by what the traces show of the end that missed them.

| Cause, over three seeds and 600 crashes | Before (d737035) | After (456d135) |
|---|---|---|
| The end had the commit, and no confirm | 631 | 0 |
| No commit, although some route round the dead relay was in time | 267 | 151 |
| No commit, and every route round it was too slow | 96 | 138 |
| No commit, and no route goes round it | 19 | 7 |
| The commit came too late | 1 | 2 |
| Per crash | 1.69 | 0.50 |

The second column also has the wider late rounds of e7d3b36. Just before those it was 0.42.

## First try: better routes

A second route had to share no relay with the first, and such a route is often too slow. But the relays are not equally dangerous.
A relay can split a pair only if it dies after the other end is sure to hear and before this end's message passes, and that time grows
with its distance from the sender. So we searched for the route with the least such *risk* that is still in time, by giving each relay a toll
and bisecting on the price. Each message could have two such copies (2f1d424).

| Seed 1 | Per crash | `confirmed` pairs | Message-hops per request |
|---|---|---|---|
| Disjoint routes | 1.68 | 70% | 76.7 |
| The safest routes in time | 1.05 | 70% | 82.7 |
| And late rounds leave up to 5 ms to the copies | 1.00 | | |
| And up to 10 ms, and a pair whose confirm cannot be backed up is planned as `leased` | 0.73 | 62% | 82.4 |

That missed the aim, and paid for what it got with messages and with the better grade.

## Second try: fall back

The last row had the clue: a pair was safer as `leased`. And in the largest cause the end had the commit, which is all that a `leased` pair
needs. It refused a pair that it knew to be good, for want of a label that its application had not asked for. So the grade need not be
lowered in advance for all pairs, but only for the one whose confirm is lost. An end now waits until just the hold is left, and then
opens the pair as `leased` (8b02aaa). A request that insists on `confirmed` is *strict*, and works as before.

The last message that matters is then the commit. A confirm carries it, so most pairs have two copies already. Where both pass the same relay,
a relay past the gate sends a third. That travels half a crossing and has a whole one to spare, where a second confirm travelled
a whole one and had almost none. So the second confirms went.

| Second commits, with falling back | Per crash, by seed | Message-hops |
|---|---|---|
| For `leased` pairs only, two to each end | 0.82 | 71.9 |
| One to each end (kept) | 0.48, 0.49, 0.42, 0.44 | 76.4 |
| Two for `leased` pairs | 0.46, 0.44, 0.46 | |
| Two for all | 0.41 | 77.4 |

Without faults, three seeds gave 25,727 requests a simulated second before and 25,654 after, 70.0% and 69.9% `confirmed`, and 76.6 and 76.0
message-hops. CPU time differed by less than its noise on a shared machine: 1 to 9% more in three pairs of runs, and 4% less over four
more. In a profile, all searches for routes together take 1.5%.

Spin checks the new rule as `GRADE=FALLBACK`, and shows two things that had to change with it. A second commit travels as a confirm, and must be marked
so that it does not count as one. And an end can no longer conclude, from not having confirmed, that the other end has not opened the pair.

## What it costs

- The two ends can open one pair with different grades. Each is true of what that end knew. The ledger has the lower, for which the
  follower's report has a new field that is left out unless it is set.
- An end's own crash splits more pairs, since the survivor used to wait for a confirm in vain. With 40 sites killed it was 268 pairs before
  and 378 after, and on `amnesia`, where sites lose their disks, it went from about 33 to about 70. Not falling back when the peer seems dead would break "A sent lease decides", and we took the trade because relays outnumber sites.
- A pause of a site first cost 115 ms of service in place of 100, and a test caught it. The sequencer had opened the pair, and waited the usual time for the
  report. After falling back it now polls as soon as the lease expires.

It also helps against other faults. With 200 relays paused for 20 ms each, one-sided pairs fell from 194 to 32, and at 0.1% loss with no link
repair from 198 to 40. The pauses' figure includes another new rule: a relay aborts if its result could no longer reach both ends.
The first version of that allowed for clock error twice. With clocks 60 ms apart it aborted every chain of a route, which the explorer found
at seed 532.

## What did not help

- The safest routes in time for the confirms of strict pairs left 301 one-sided where the old rule left 297, with 4% more messages. They went
  again in 456d135.
- We guessed that many second commits were late because late rounds had used their slack. So the relay chose, by the time, between the safest route
  and a quicker one (be9ec06). Over three seeds, the pairs that some route could have saved went from 151 to 145, and to 146 with three routes.
  The total went from 0.50 to 0.43, but mostly in a cause that the change cannot touch, so we took it for noise and removed it.

## What is left

Nine in ten of the rest were planned as `leased`, because their routes use up the memory's life. For half of them no route is in time. For the others some
route would have gone round the relay that died, but one copy cannot go round every relay in the time that it has. In this test 20 relays are down at
once, so some copies must also meet another dead one.

## Has it grown since df732b1?

One relay's kill was reported to leave 18 pairs one-sided, against 12 at df732b1. We could not repeat that very run, so we crashed 200 relays of `continental` under both, as `benchmarks/relay_crashes.py` does.
Seeds 1 to 3 gave 337, 362 and 378 one-sided pairs then, and 344, 375 and 388 now. That is 3% more, for 11% more requests delivered. So the share has not grown, and counts as small as 12 and 18 differ by chance.
