# Auditing circuits

## The problem

The auditor was built on "one identity, one pair". A chain swaps once at each relay and is leased once at each end, and all its records meet in
one bucket. A circuit breaks each of these. It makes hundreds of pairs under one identity, most of its halves come to nothing, its
ends lease with different expiries, and the ledger knows a pair by an identity that the relays never record. A researcher's policy
decides its swaps, so its figures need the audit more than a chain's do.

## Segments as chains

We saw three ways, and built only the last.

| Way | For | Against |
|---|---|---|
| Have each relay record which pair a half went into | No search | A relay swaps before the pair has an identity, and the auditor would be taking the protocol's word for what is joined. |
| Write checks for circuits | No change for chains | A second copy of some forty checks, which would drift. |
| Split a circuit into segments, and check each as a chain | One copy of each check | The halves of a circuit are sorted twice. |

A circuit goes whole into one bucket. There the auditor first checks what holds for all of it: no try is loaded twice, and it keeps to
one route. It then numbers the segments from link pairs and swaps alone, by passing the least number along and jumping pointers, and
hands them to the checks for chains (`audit/checks/segments.py`). What the ends call a segment is only a claim, which must be the same at both.

Three things needed checks of their own.

- **The expiry.** Each end works out the pair's for itself. The auditor does not repeat that sum, since any expiry is safe if both ends have the same
  one and it is within both leases. The hold, the deadline and the fidelity are then checked against it, as for a chain.
- **The pair's identity.** It could clash with one in any other bucket. So the sequencer's record of it is sent twice: to the circuit's
  bucket, and to the one that a chain of that identity would have.
- **A measured half** may be leased long after its memory has been loaded again. Such a lease is matched by its try.

## A circuit that outlasts a round

The live audit takes a chain once its stamp is a horizon old. A circuit may go on for longer, and with rare successes it may be silent for longer
too. Taking each segment when it ends would hold less, but a try could then be used again unseen, unless the auditor kept every circuit's tries for
ever. So the sequencer records when the circuit will end, and all its rows wait until a horizon after that, or after its last record. A link has 65,536
tries, which bounds what waits. A circuit that goes on after it was audited is reported as unchecked.

## False alarms that we had

- **A pair's stamp is not when it began.** A restart excuses a void pair only if it came after the chain was planned, and we read that time from
  the identity. But a sequencer goes on leasing until it hears that the follower has restarted, and rightly voids those pairs. The explorer met this once in 3,627 cases.
  A pair now dates from its circuit. Tests that killed a follower proved little: their void pairs were mostly measured ones, which another rule excuses. The test forges the case instead.
- **A lost record of the identity.** We blanked random runs of records in a circuit's traces. In 20 of 600 trials the auditor reported a commit for a half that was never
  named. After the fix, 1,000 trials gave no violation.
- A pair that opened only at a sequencer that then crashed can have no verdict, if the follower never learnt its identity. For chains the follower must supply it, so
  this is a new exception. It holds only where the follower has no commit.

**A booked end that was lost with its machine.** A circuit's rows wait for its booked end, which only the sequencer records.
When that machine was replaced between two rounds, the circuit suddenly looked long past, its rows were dropped as already
audited, and the ledger's pairs seemed never to have opened. A circuit with rows from an earlier round is now always audited.

## Falling back

An end that has the commit of a `confirmed` pair must open it as `leased` if the confirm is lost ([falling-back.md](falling-back.md)). The auditor did not demand that, because
the phase that sees the commit does not know whether the request insists on `confirmed`. That phase now notes that the commit was in time, and the ledger's phase, which has the
request, decides. The rule holds from folder format 4, since some folders of format 3 are older than falling back.

## Evidence

Fifteen bugs planted in the circuit code, and one that never falls back, are each caught under their own heading. So are some thirty forged records.
With both fixes above, 7,710 explored cases gave no finding.

The audit of 3 s of `continental` (4.3 million records, all chains) takes 27.76 billion instructions, where 686537b took 27.47, with the same tables. That is 1.1% more. We counted
with cachegrind on the interpreted auditor, because CPU time on a shared machine varied from 3.5 to 5.4 s for either. With `swap_success=0.5` under `auto`, 5.2 million records take 19.3
billion, since few of them concern a ledger.

## What the auditor cannot see

Failed tries leave no record, and the hardware lets every try that a circuit loads succeed. The auditor checks that both sides loaded a try together, on the hardware's tick, and
waited for its herald. It cannot tell that a side slept through as many failed tries as it should have. A mistake there would raise a rate and break no promise, so only the
comparison with published waiting times guards it.
