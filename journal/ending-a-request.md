# Ending a request only after its pairs' verdicts

## The problem

The sequencer ended a request the moment it saw a cancel or the deadline, and voided whatever was under way, even pairs that
both applications had used. It also voided a pair whose report was late by a timeout, so a partition turned good pairs void. And
a `void` could follow the request's end, where the gateway dropped it.

To do better, the sequencer needs to know something negative: that a pair did *not* open at the follower. Silence cannot say so.

## The options

| Option | For | Against |
|---|---|---|
| New ledger entries: `Missed` for each leased half that the follower lets expire, and a `Closing` and `Closed` handshake | Durable, and resent for free | A new ledger format. Every cancel and expiry takes a round trip with two more writes. `Missed` says nothing of a chain that the follower never leased. |
| The follower delays its `Cancel` until its own halves are over | No new message | A crash loses the cancel, and it does nothing for the sequencer's cancels and deadlines. |
| Void every doubtful chain | Simple | A lost abort would give a `void` for a pair that nobody saw, and a late report would still void a good pair. |
| Poll for a watermark, by ordinary mail | No format changes, and nothing is sent unless a report is overdue | It must be retried, and matched with the stream. |

We chose the last (7448795). It rests on one observation: no pair opens without the sequencer's lease, so a count of its own
leases tells it when a request can end. A watermark is a time and a length of the follower's stream. It is a fact that stays true, so a
late or repeated one is harmless. The sequencer keeps the latest until it has read that far; to drop it and ask again would never
succeed while the follower keeps writing.

## What the first sketch missed

- **The last pair ends a request too.** If the follower plans, misses a pair and books another, that one can be delivered before
  the sequencer has polled about the first. No poll is needed: a request never has more chains than it is owed pairs, so any
  other chain was over before its replacement was booked, and its report would have come first.
- **That argument fails after the follower restarts**, since it forgets its bookings. It now counts each reported pair that has no
  verdict as a chain under way. We rejected a limit on the sequencer's leases: one lost abort would block the retry for a whole lease.
- **A cancel at the sequencer was durable only through `Ended`.** That may now wait out a partition, so the sequencer writes a `Cancel`
  when it cannot end the request at once. This also tells the follower to stop booking.
- **A restarted sequencer has forgotten its leases.** It waits as long as its memories rest, or until the deadline, and then polls.
  With memories that last seconds, a cancel just after a restart is that slow. No pair could be made sooner either.
- **A restarted follower may have opened a pair and lost the report.** So a pair that may have opened is void if the follower has
  restarted since. An application can therefore get a `void` for a pair that neither end saw, but only after a crash.

One case is left. If the sequencer opens a pair and crashes, and the follower has no report of it, nobody remembers the pair. Closing
that would take a disk write before each opening, which the tightest routes have no time for.

## Evidence

`models/lease.pml` with `-DSETTLE` has these rules for one chain: 2.6 million states, and a counterexample for each of eight
switches. In 1,728 random schedules, half of them with faults and loss taken out, 97,325 pairs gave no void pair in the clean
half, no verdict after its request's end, and no void pair that had opened at both ends unless an end had restarted.

## In detail, as documented at 93af058

The sequencer never takes silence for an answer. When the follower's report is overdue, the sequencer polls it, and the
follower answers with a *watermark*: a time, and how many of its entries report all that opened before then. So a
partition delays a verdict but does not change it. A sequencer that has restarted does not know which leases it sent, so
the follower tells it when the last of them ends, and which chains may have opened at the sequencer only. Those are `void`.
It ends an older request as `expired` or `failed` only with a watermark from after that time, or from after the request's deadline.

With no loss and no fault, nobody queries or polls under the calendar. Under `greedy`, a chain has no fixed time, so an end
also queries when its chain is merely slow.
