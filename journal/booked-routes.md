# Recording the routes that a run booked

## The problem

The report never said which routes ran as circuits, or on what terms. For two sites that got nothing it showed no route at all, since it knew
only the hops of delivered pairs. Nothing on record held the answer: a trace had a circuit's identity and far end, and a long run drops its traces.

| Option | Why not, or why |
|---|---|
| Ask the planner again | It says what a plan would do. A run takes detours, adds routes as prices move, and falls back to chains. It would also load the scenario's own code, which `report` must not. |
| Follow each chain's loads in the audit | It gives nodes, but no nesting or cut-off, and nothing for a booking that was declined or whose tries all failed. Every audit would pay for each chain. |
| A record for each booking, with its route | Exact, but the main job would pay three or four records for each chain. |
| A table with a row for each circuit | It grows with the run, and the report would have to stream it. |
| Describe a route once, and count by a tag | Chosen. |

Only the last was built.

## How

A site writes a route as a few ROUTE records when it first books it. The tag is a checksum of that description, so the same route has the same tag after a
restart or a new plan, and no node has to remember what it has written. With the two ends in the key, only one pair of sites' own routes could collide.

A circuit's record had two fields to spare, which now hold the tag. The auditor has each circuit whole in one bucket anyway, and counts its commits and
purifications there. So "purified" is what the hardware did, also under a policy that purifies by itself. Chains have no record with room, so a site writes a count
whenever it has grown by a quarter. That is only used to say which of several routes was booked most.

The counts are part of the audit's running totals. They therefore come through dropped traces, several machines and going back to a checkpoint with no code of their own.
A chunk of a trace may end within a description, so the totals keep its pieces by number.

## Cost

| `sim continental` | Records | Of them new | The routes in the audit's totals |
|---|---|---|---|
| 0.5 s | 895,252 | 2.5% | 147 kB |
| 3 s | 4,662,788 | 0.8% | 166 kB |

A test kills a relay under circuits, and holds each route's pairs against the delivered pairs' hops, before and after the traces are dropped.

A surprise: a purified circuit on one route showed as two rows. Its sites had planned it with cut-offs of 114 and 121 ms, which `plan` would not have shown.
