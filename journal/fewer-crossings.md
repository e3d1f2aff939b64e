# A shorter way from a request to its verdict

## The problem

Clients of `continental` wait for one request before they make the next, and a node's turn costs nearly the same whatever it carries. So a shorter wait gives more requests for each wall second.
Two fifths of the requests were between sites with next to no queue. Such a request took 111 ms over a round trip of 27.5: 9 until its booking, 24 until the first load, 31 to make the pair and 45 to settle it.
Its five or six crossings explain 76 ms. Most of the rest was five writes in a row, each of 2 ms and a wait for its group. The timetable allowed the worst case, 8 ms, for the far end's.

## What each change gave

These are from `sim continental` for 4 s with seed 1, one run each. Each row adds to the one before.

| Change | Requests a simulated second | Gain by itself | p99, ms | Hops a request |
|---|---|---|---|---|
| Before | 26,851 | | 777 | 78.9 |
| Each end opens as soon as its grade allows, and books only until then. A request waits for its booking to carry it. | 27,241 | 1.5% | 796 | 77.4 |
| The follower's report leaves while it is written | 27,870 | 2.3% | 787 | 79.2 |
| So does the verdict for a client of the sequencer | 28,002 | 0.5% | 788 | 80.3 |
| So does a request, with its booking | 28,594 | 2.1% | 768 | 80.4 |
| A `confirmed` chain's lease does not wait for the disk, and its confirm does | 29,506 | 3.2% | 792 | 80.3 |
| The commit point is chosen for both ends, and not only for the later | 29,652 | 0.5% | 756 | 80.7 |

Without the request's wait for its booking, the last row but one had 81.1 hops and 29,428 requests.
A verdict for the follower's client does not leave early. The word that it is durable would be a message of its own, for 4 ms.

## Sending an entry before it is durable

An [earlier try](two-streams.md) broke the third promise, because a site took each entry that it had received to be on its author's disk. Each update now says how much is, and a site tells of nothing beyond that.
We thought that this was all: a crash that loses an entry which has left is only a short rollback, which the ledger already survives. Spin disagreed, with four restarts:

1. An entry leaves early and reaches the peer's disk, of which a backup is made. Its author crashes without it.
2. The peer's disk is wiped. The two reconcile, and the author may now refuse the request.
3. Both restart, the peer from its backup. The author has only an `Epoch` in that place, and cannot show that it was ever agreed. So the copy wins, and the request is back.

| Remedy | Verdict |
|---|---|
| Raft's rule: tell of old entries only with the new `Epoch`, and let the later `Epoch` win | It changes the meaning of stored ledgers. Not built. |
| A second `Epoch` once the first is agreed | Every reader of epochs would have to tell the two apart. Not built. |
| **A note in the site's own summary, written before it answers** | It costs one write after a restart. |

Three more rules came from asking what a crash can now leave on one disk only. Only entries that name no unagreed request leave early. A site tells nothing while its peer restores, since the peer may store a verdict before its request.
And a restarted site replays its ledger only once the peer has stored all of it.

## What it costs

- Reports no longer share each write's update. With circuits of 1,024 memories and 1% loss that cost a seventh of the rate, so only the last four pairs of a request's chains leave early, and a ledger sends early at most twice in a write's gap.
- An end of a `leased` pair used to wait for the time at which both should have the result. It no longer does, so `uses_before_result` rose from 9,400 to 27,000, which is nearly every such pair. The wait never gave an end any knowledge.
- On a short route a `confirmed` pair can now come sooner than a `leased` one, so a refusal for a deadline names the quicker of the two.

With those limits, five runs of the whole `run continental` on new seeds gave 29,591 to 29,663 requests a simulated second, against 26,803 to 26,874, and p99 was 772 to 788 ms against 780 to 812.
The slowest 1% of clients got 1.1 a second, against 1.1 to 1.2. The median CPU time for a request fell from 1,659 to 1,504 µs. But that host was so crowded that wall rates ran from 6,700 to 20,800, and their medians were equal.

## What was not kept

These are 4 s of `sim continental` again, where the kept code gives 29,592 and 80.6 hops. Runs differ by about 100.

| Change, by itself unless it names another | Requests a simulated second | Hops a request |
|---|---|---|
| A: verdicts for the follower's clients leave early too | 29,828 | 84.3 |
| B: nothing leaves early while requests queue | 29,614 | 80.3 |
| A and B, and an end books by the chance that its pair opens after one round | 30,059 | 83.5 |
| A site overbooks by an eighth, not a sixteenth | 29,798 | 81.1 |
| The timetable allows three writes' time for the far end's, not four | 29,652 | 80.7 |
| A site never writes sooner for a large group | 29,348 | 80.4 |
| A failed chain costs six round trips, not three | 29,469 | 80.5 |

The third row is commit 33326fff. Over 12 s it gave 30,044 with a p99 of 744 ms. It was reverted, because five tests of shares and admission at a crowded site then failed.

Two designs were not built. Settling a sequencer's request in two crossings needs a new kind of entry, which every reader of ledgers would have to learn.
Booking ahead for a client that keeps returning would save about 12 ms on half of the requests, on paper, but the far end would have to lease for a request that it does not know.

## Two bugs that the new timing showed

- A booking can now come at a run's first instant, when a clock may read less than 0. A node then took its priorities for mixed, and a decline had a level that no message could hold.
- A request that came just before a pause of admission was refused before that pause's first check of the route had come back.

## A confirm that waits for a full disk

A cluster's test with a full disk broke the first promise once: a pair opened with less than its hold left. While the lease waited for the disk, a slow write only made the end too late to lease.
Now the confirm waits, and it left for as long as it could still arrive at all. A confirm that was held back now leaves only if the whole hold is left after its crossing. `test_confirms_held_back.py` had two such pairs in 119 outages.
