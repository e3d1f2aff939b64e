# One agreement for chains and circuits

## The problem

When an end may use a pair was decided twice, in `chain/end.py` and `circuit/end_half.py`, with 16 like fields, seven like
methods and two kinds of confirm. Each kept its state in five flags. The chains' copy had a test for each guard. Of 15 guards
removed from the circuits' copy, 8 went unnoticed.

## The choice

`protocol/agreement/` has the terms, a table of eight states, and `PairEnd`. A chain or a circuit makes the half, and says
only `lease`, `withdraw`, `commit` and `abort`. A move that the table lacks raises, and so stops the node.

| Option | Why not |
|---|---|
| Shared functions over the old flags | The flags allow 32 states, of which 8 mean something. Nothing would notice the others. |
| `EndRole` inherits from the agreement | It already inherits from the role that relays share, and mypyc allows one base with fields. |
| An `Enum` and a dict, as in h11 | Two look-ups of boxed keys for each move. The table is written as that dict, and read as 64 bytes. |
| Keep the shorter confirm for chains | It saves 24 bytes, and keeps two layouts. |

So a chain's end has one object more. The first 600 ms of `sim continental` took 17.22 billion instructions before, and 17.14 after. Its rate,
wait, fidelity and share of `confirmed` pairs are the same to the last digit.

The two ways still differ in one rule, `peer_can_query`. A chain's end knows when its commit is due, and asks. A circuit's does not, so
the end that has the commit keeps telling it.

## What merging them gained

The copies had drifted, and each had the better half of one rule. A chain's end that had the commit and lacked the confirm
sent a query, and only while the answer could come back in time. A circuit's sent its own confirm again, for as long as that could
arrive. The second is better: the usual reason for a missing confirm is that the other end lacks the commit, and one crossing mends that.

On the demo with 10% loss, no link repair, no second routes and `fade_ms = 25`, six seeds had 50 one-sided pairs of 641 delivered at 08233b4,
and 6 of 679 now. We had not expected it, and noticed because a planted bug that needs a void pair found none.

The other way round, a circuit's strict end that could not confirm in time would still have asked with a confirm if its route had become quicker,
and so let the other end open alone.

## Tests

A transcript in `tests/faults/transcripts/agreement/` is played with chains and with circuits. It follows only the first half of each end,
so that most lines are the same for both, and marks those that differ. Each shared guard is removed twice, and must fail under each.

Of the eight guards that no test missed:

- Three were copies of a chain's guard, and are now the same line.
- Four have new transcripts: a faded half is not measured, a lost segment frees no committed half, a pair waits for its identity,
  and a closed circuit is remembered. The second needs a forged message, since no node that keeps the Rules sends it.
- One could never act, and went. The sequencer checked that its ledger was reconciled, but has no pair to lease for until then.

Three removed guards now fail with `IllegalMove` in place of a wrong transcript.

## A pair that opened only at a sequencer that crashed

A chain's follower knows the pair's identity from the booking, and names it to the restarted sequencer. A circuit's follower learns it from
the commit, and ignored a commit that came after its lease had expired. It now takes the name, through the move from `unheard` to `missed`. It records the
commit, so the auditor demands the verdict.

If no commit comes before the follower hears of the restart, no site knows of the pair. We weighed two ways round that, on paper.

- The sequencer could write each pair to its disk before it opens it as `leased`. That costs up to 4 ms of the very windows that had no time
  for a confirm, needs a new kind of entry, and does not survive a lost disk.
- The follower could give the identity. It still would not know the request, which a verdict names, and would have to keep every half that expired unheard.

So that case stays a limit of the ledger, and the Python client, which saw the pair, gives it a `Void`.

## A confirm that is late is not lost

The first version asked as soon as the timetable's patience was over. On `continental` with no fault that cost 1.7 of 77.4 message-hops a request, because
late rounds delay both commits, and a confirm can be sent long after a query would have been useless. An end now counts from its own commit: the
other's left the commit point at about the same time. No confirm is then asked for without a fault, and a request takes 75.7 hops.

## Asking as the window runs out

An end asked every sixteenth of its whole window. But the other end may fall back and open with only its hold left, which can be less than that. The explorer's
seeds 9300159 and 9400082 had a cut heal in that time, and the pair stayed one-sided through 5.6 and 31 fault-free ms. We could have let the check allow for a sixteenth. Instead a
gap is now also at most a quarter of what is left, which is what the check had always assumed. That adds asks only in the last quarter of a window in which something is still missing.
