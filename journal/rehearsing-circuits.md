# Rehearsing a circuit

*The timetable's rate that `plan` prints is replaced by [rehearsing-timetables](rehearsing-timetables.md).*

## The problem

`plan` expected 46 and 0.6 pairs a second of two circuits that gave none. `auto` could not be the default while that was possible.

- **Three links, `min_fidelity` 0.95.** The fit test assumed that no segment waits for another, and left 86 µs of storage to spare. The links tick every
  85, 106 and 139 µs, so some segment always waits for longer than that. With links that never fail, the same misses repeat for ever.
- **Five links in sequence, link success 0.1.** The formula treats each join as two streams that meet. But here a link starts only once the segment has come,
  so the waits add up, and the first end's half must outlast them all. The formula was 60 times too high. A circuit's length follows from its rate, so
  each one also closed long before its pair was due.

Our first guess was one missing term. They are two unrelated faults of a fitted formula, and a third would have turned up.

## What we chose

The planner plays the table through, in a model of about 300 lines with ticks, heralds, results, losses, leases and clock offsets. It has nothing to fit.
The formula stays, to rank some twenty trees and six sizes on each route, which would take too long to rehearse. The rehearsal corrects its rate by
(pairs + 2) / (expected + 2), so a rehearsal that is too short to see a pair changes little. No pair where 20 were expected means that the circuit does not work.

We did not run `sim` itself inside `plan`. The sites need the same answer, and a comparison of `sim` with itself could not fail.

A rehearsal knows nothing of loss, of other sites, or of a lone client's small circuit. So a site also counts the pairs that its circuits should have
given since the last one came, and rests the route at 12. One circuit counts for 4 at most, since a single outage can explain it.

The rehearsal takes every pair to be wanted, and so missed a third fault. In a sequential circuit the follower's link starts last. With one pair wanted, the sequencer kept its only
booking back for the follower's lease, by when its own half was too old, so the request was never served. It now leases early there.

## A timetable's rate

`plan` gave none. These are 230 drawn routes under `calendar`, as the estimate over `sim`'s rate.

| Estimate | 5% | Median | 95% | Within 30%, at the best scale |
|---|---|---|---|---|
| Packing 300 chains into real calendars | 0.84 | 1.17 | 2.38 | 74% |
| The least even gap that fits every node, and no less than the tries themselves take | 0.85 | 1.21 | 2.33 | 78% |

Booked memory time alone, as the ceiling has it, was up to 7.8 times too high, and on one link twice what physics allows: late rounds are hardly booked.
We kept the even gap, scaled by 0.8 at a site and 0.7 at a relay. What is left is the scheduler's own loss. A site sees only its own calendar, so it learns of a full relay by being declined.

The first fidelities were up to 0.05 too low. We had counted the hold, but a built-in client measures its half as soon as the pair opens.

## The share that can be served

It counted every client with a route. A second linear programme now asks for the most clients that can each have a request in time.
On Surfnet with swaps of 0.5 and links of 0.01 it says at most 27%, and `sim` serves 6 of 40.

At four times `continental` the ceiling took 232 CPU seconds. With the interior-point solver and 10 s for new plans, the whole command takes 30.
