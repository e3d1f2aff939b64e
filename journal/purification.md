# Purification

## The problem

Twelve links of 0.95 give 0.58, and no key. Three things stood in the way of purifying: the planner looked at circuits only where a
timetable fitted, a swap result summed storage into one number, and the auditor took a pair for a line.

## The protocol: one node leads

Two designs were weighed on paper, and only the second was built.

- **Both nodes pair their halves by a fixed rule**, and send their bits at once. That takes one delay a round. But the two nodes hold different
  halves after any lost herald or cut-off, so they would apply gates to different pairs, and a policy could have no say.
- **One node leads**, and names both tries. That takes a round trip, and needs no new Rule: the leader has passed no lease on, so it may always discard.

The second has a consequence that was not planned. An end that has *leased* its halves can be the partner, because the step proves that the lease has
stopped at the leader. So a policy can purify an end's link, although ends run no policy and the follower leases at the herald.
Spin confirms it in 1.7 million states, against 0.7 million without the step, and finds a counterexample for each of three switches.

A step is remembered as a *change* to the correction and the noise, which each of its two nodes adds to the results that come to it along the segment.
The relays in between go on adding their own swaps as before, so longer segments needed only the forwarding of two messages. The first idea was to mark
those relays as transparent. It would have needed a second kind of result.

## Why three numbers travel

DEJMPS leaves a pair whose errors are nearly all of one kind, and the next round relies on that: 0.95 becomes 0.965 and then 0.997. Twirled back to a Werner
pair after each round, it would be 0.965 and then 0.976. A lower bound will not do as input either, since the map is not monotone in the eigenvalue that
it tests. So results carry three logarithms, in whole numbers, which both ends sum to the same value. Only circuits that may purify carry them.
At the ends they are turned into the one number that the agreement already had, so that code did not change.

## Longer segments are worth it

The highest `min_fidelity` on the twelve links, by rehearsal, with the rate of that scheme:

| Hardware | Links only | Any segments |
|---|---|---|
| `coherence_ms = 10000` | 0.971, 129 pairs/s | 0.988, 29 pairs/s |
| `coherence_ms = 2000` | 0.867, 129 | 0.936, 22 |
| `swap_error = 0.005`, `readout_error = 0.002` | 0.821, 118 | 0.975, 9 |
| 4 memories a relay | 0.692 | 0.969, 2 |

Rounds on links cannot undo what the swaps and the waiting add. Beyond three they made the pair worse: 0.971, 0.963, 0.949, 0.916.

## The planner: a formula ranks, a rehearsal decides

There are 461 schemes for twelve links. The formula's fidelity was within 0.025 of the rehearsal's for two and three rounds on links, and its rate 1.6 to 1.8 times
too high. The rehearsal follows whole segments and not messages. In nine runs without loss it was within 9% of `sim` in rate, and 0.012 in fidelity.

That was in comfortable cases, and it misled us. The explorer then found requests that were accepted and never got a pair. To find the whole kind, we drew
150 lines with tight lifetimes, and asked each for the very fidelity that its refusal had named.

| Planner | Lines that gave no pair |
|---|---|
| First version | 38 of 126 |
| With the three changes below | 1 of 126 |
| Also leaving time for the confirm, and with the cut-off | 0 of 127; the worst gave 21 pairs in the time planned for 60 |

- **The ends bound dephasing more harshly than the rehearsal did.** Nearly every `keep` line with T2 alone failed. The ends' bound is now tighter, and the rehearsal uses it too.
- **`order = "sequential"` pauses a link** until a segment has come to it, which starves its rounds. Circuits that purify now always double.
- **Ticks and clocks fall otherwise in a run.** Where all pairs have nearly one age, a millisecond decides between all and none. The planner now leaves a tenth.

These three were made together, so their shares are known only from the settings of the lines that failed. The margin costs reach: the twelve links' refusal names 0.988, where it named 0.992.

With `min_fidelity = 0.95`, `continental` has 1,741 refusals. Looking for a scheme for each took 48 CPU seconds at first, against 1.3 without purification. It takes 4.2 now that
schemes that cannot fit the lifetime or gain anything are dropped, and a rehearsal with no early pair is ended. With the margin, the 12 routes that it had purified there are refused.

## Lost messages and long memories

A plain circuit swaps a half at once, and hears if the other side never had it. A half that waits for a partner hears nothing, and kept its memory until it faded.
At 3% loss without link repair and with `fade_ms = 4000`, the longest wait was 2,797, 605 and 2,826 ms in three seeds. A cut-off at 1.5 times the rehearsal's oldest segment
made that 544, 383 and 538. Without loss, it and the margins cost 2% of the rate in one of nine runs, and nothing in seven; in the ninth the scheme had changed.

That cut-off was itself the next fault. It was taken from the age of the *kept* halves, and on one short link the kept half is always new: it is the spent one that waits.
So it came to a few microseconds, and eight of 11,200 explored cases discarded every half. Drawn lines had not shown it, because their delays were not tiny beside their ticks and
clock errors. It now counts every segment's age, two periods and four clock errors. The same search found two more ways to accept a request in vain:

- A calendar limits a circuit to 16,384 slots, which was less than the wait for a first pair. Such a scheme no longer counts as working.
- An end gives up a half that is too old to lease, although it could still be spent. The rehearsal now does the same.

A later search, of 20,000 cases, found one more. A poor link ticks faster than two clocks differ, and a side remembers only one herald that comes before its own load. So one side kept
halves that the other had given up, and most steps got no answer. Links that are purified now tick no faster than twice the clock error. Remembering every early herald would be the
better cure, but it changes every circuit, and was not tried.

The lesson is that a rehearsal of whole segments must copy each limit that the nodes apply, and nothing falls back to chains if it is wrong.

## The auditor

It replays each pair's tree in plain Python, with the chances of the sixteen pairs of errors where the protocol has eigenvalues. A spent half's row names the half that it
was spent on, in fields that a swap would use, so no stored table changed its form. Four planted bugs are caught: keeping a failed pair, a gate at one node only, a correction
that leaves the step out, and too high a claim.

## What it costs a network that does not purify

Cachegrind counted 15.536 billion instructions for 300 simulated ms of `sim continental` before commit fa818ec, and 15.538 with it. The traces were the same to the byte.
Loading and consuming a half account for 0.6 million of the difference, and imports for about the rest. A first pair of runs gave 15.534 and 15.559, which the second did not repeat.

## Left alone

- At 20% loss, even with link repair, a scheme that needs hundreds of messages for a pair may give none. The planner does not reckon with loss.
- Pumping, which spends fresh pairs on one kept pair, needs fewer memories. A policy can do it, but the planner does not.
- The planner purifies only in place of a refusal. Close to a timetable's limit, purifying might be quicker.
- A circuit that purifies has no timetable to fall back on, and does not spread over routes.
