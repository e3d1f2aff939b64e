# Letting a client resume

The index is no longer nameless, or built anew at each restart: see [long ledgers](long-ledgers.md).

## The problem

A program must end with the same pairs as the one at the far site, none missing and none twice, although its
site can be killed or wiped at any moment. A restarted endpoint replays its ledger silently. So whatever was
settled between the last line that a client read and the end of reconciling has been told to no one.

## The cursor

- **A counter in the gateway** dies with a wipe.
- **A place in each of the ledger's two streams** survives, but the two streams have no common order, and
  `accepted` can be told ahead of its entry's turn, when a pair opens first. One cursor cannot cover that.
- **The pair's position** does not count voids and outcomes.
- **Chosen: count one application's verdicts in the sequencer's stream.** That is a function of the ledger
  alone, so it survives a wipe, is equal at both sites, and has no gaps for a client to wonder about. `accepted`
  is taken out of the order and treated as state: each connection introduces a request before its other events.
  The price is that a client in another language can hear `accepted` twice.

A void that comes after its request's end is not passed on. Then `ended` is always a request's last event, and a
client can forget the request. It had to stand for those voids anyway, since a sequencer that crashes forgets which
pairs had opened there.

## Where the history lives

| Option | One reconnect, at 200,000 pairs | Memory |
|---|---|---|
| Read the ledger's file | 0.35 s with the node stalled; more with other traffic | none |
| A list in the process (not built) | none | grows without bound |
| **A nameless SQLite file** | 0.3 ms for each page of 128 events | the peak did not move |

Timings are single runs on a busy machine. Filing a verdict costs 7 µs. We guessed that most of that was SQLite's
commit, but one endless transaction gave 7.4 µs against 7.2. The index also answers for every key ever used,
where the protocol remembers only the last 100,000.

It is rebuilt in each life, from the ledger that reconciling has in memory anyway. Keeping it across lives would
save about 7 µs a verdict at each restart, but it would be a second disk that can be stale.

## Keeping the trace honest

History reaches a client only after going through the site like live news, so it is in the trace first, and the
auditor holds it against the ledger. The auditor demands that one life hear positions without a gap, so the
built-in clients' pairs in between are told too. Ledgers with no outside request pay nothing.

At first a restarted site was told again of every pair from the first outside one on. That put a whole ledger in
the trace at each restart, and 2 of 120 random storms failed the audit: a built-in client's pair that is told
twice is taken for the answer to a repeated key, and the next one then looks like a gap. Now a bookmark beside the
trace names the last outside pair that was recorded, and only later ones are told.

## Who owns a pair

"Whoever claims it first at the far site" needs the claim to be on both disks, or a restart hands the pair to
someone else. An application's name in the request's key costs no new entry, survives wipes, and scopes keys and
events too. The name must be the same at both sites, as a port number would be.
