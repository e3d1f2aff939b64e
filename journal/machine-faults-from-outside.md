# Machine faults, checked from outside

This adds to [the first entry on the outside check](independent-check.md). It was written from the manual, without reading the source.

## The problem

At 08233b4, outside clients' records showed lost data, a reused identity, a use after the lease and a lost cancel. The outside
check had passed that code. Each miss had its own cause.

| Missed | Why |
|---|---|
| A stale mirror was believed | Hosts failed one at a time and came back at once. None was paused, and none came back from a backup. |
| A use after the lease | No machine was paused. And `uses` compared the site's own stamp with the lease, so an old stamp passed. |
| A lost cancel | No check asked what follows a cancel's answer. At the end both programs cancelled every endless request again, which repaired the loss. |

So two of the three needed a new way to judge, and not only a new fault.

## Choices

**Episodes, drawn before the run.** A steady stream of faults cannot keep the rule that one folder at most is old, since only
the cluster knows when a folder has stopped being old. An episode starts from a whole cluster, lets one chosen machine lose its folder
as often as it likes, and ends when the cluster is whole again. The steps depend on the seed alone, so a test checks the rule on 1,200 of
them. "Whole" is what a client can see: every site answers about every peer, and two sites of each machine get a pair, which the manual says needs a mirror.

**A biased draw.** The stale mirror takes seven steps in order, which a free walk would rarely make. Half of the episodes therefore
start by leaving a minority behind and then killing most of the rest. The order of return is free.

**Wait for the bad moment.** A lease lasts about 100 wall ms. A pause waits until a pair has opened on both sides, and both
programs keep that pair. With windows of 4 ms and one try for each machine, the story caught the old code in one run of two. It now takes windows of 12 ms and tries three times.

**Judge time by what the programs knew.** Only openings and uses carry a time. A time heard before a command was sent bounds the
command from below, and the next time on the same stream bounds a line from above. That gives four checks with no access to the clock. I expected
false alarms from the strict rule that no use succeeds once the other end was refused, since one site may lead another by a
link's delay. I kept it strict, and it made the two findings below.

**An island.** Two sites with one relay and no built-in clients give an idle route, and a ledger that lies on one machine and can
deliver while others sleep. My first trial of the idle route, four large requests and then single pairs, passed on the old code. A
search in `sim` showed that it takes about eight expiries, and then requests of 20 pairs.

**Cuts: namespaces, not a proxy.** I first put a proxy on loopback between each two hosts, which needs a hosts file for each host. Hosts rightly
refuse a peer with another file, so that was dropped before it was committed. Each host now has a network namespace, inside a user namespace of the
witness's own. A cut points a neighbour entry at an address that nobody has, so packets vanish with no error, and one way if wanted.

## My false alarms

| Alarm | Cause | Change |
|---|---|---|
| A majority does not serve | I read `phase`, which is the cluster's. The machine was waiting for its mirror, and said so. | Read the machine's own state. |
| The cluster does not serve, at `--speed 0.25` with fifteen hosts on four cores | The programs cancelled the very requests that were to show progress, again and again. | Those are spared. |
| A submit is never answered | An endless request with a day's deadline may wait most of that day for admission. | The programs cancel it when the load stops. |
| No service for the distant site under `auto` | The load kept its route overloaded, and the manual allows refusals then. | After 10 s of waiting, the programs stop submitting. The limit is still 90 s. |

Programs that often read their whole history again made one record of 770,000 lines. They now go back less far once they have heard 5,000 events.

## Does it have teeth?

Against 08233b4, compiled:

| Run | Broken |
|---|---|
| `--seed 1 --story stale-mirror --scheduler calendar`, twice | Both times `order`, `identities`, `keys`, `statuses`, `resuming`, `clock`, `too_late`, `deadlines` and `cancels` |
| `--seed 1 --story late-use --hosts 2 --scheduler calendar` | `lease_over`, then a part of `too_late`: a use got the stamp 2,508 ms after the other end had been refused at 3,319 ms. Also `idle`. |
| `--seed 1 --story lost-cancel`, under `calendar` and `greedy` | `cancels`: requests ran on for 55 simulated seconds, until the run was stopped. |
| `--episodes 4` with seeds 7 and 8 | `cancels` |

The trial of the idle route failed on the old code under `calendar` and `auto`, and passed under `greedy`.

## What it found in the new code

Twenty runs of a2b6ea8, with `--episodes 3 --speed 0.1` and seeds 101 to 120, six at a time on a busy machine: 16 held, one
ended in my false alarm about admission, and three broke `lease_over`. Nothing else broke.

| Seeds | What the programs saw | Result |
|---|---|---|
| 112 | The machine with the relays between two sites was killed. One site was refused 28 ms after the close. The other opened that pair 0.36 wall seconds later, and used it. With no link between them, nothing tied their times. | d13d6b6 holds the refusal back for such pairs. |
| 110, 119, and one run on a single host | One end was refused 1 to 6 ms after the close, and the other end's later use was stamped 1 µs before it. | Kept, and the manual says so. Both stamps are true, and holding back every refusal would keep a blocking client late for ever. |

The check excused the second kind for a time. That is [now fixed](bugs/lease-over-too-early.md), and the check is strict again.
