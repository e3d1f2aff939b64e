# Requests that can hardly be served

About one explorer case in 5,000 still failed as `recovery` or `endless`. Nearly all had a request whose circuits give next to no pairs.
No promise was broken in any of them.

| Seed | Cause | Change |
|---|---|---|
| 6220942, 9381295 | Under `greedy`, a request planned at one pair in 32 s was the oldest, and held relays of 3 memories for 782 s. The probe behind it got 11 link pairs. | After 64 base timeouts without a pair, half of a queue's circuits come last. |
| 8430046 | A request planned at one pair in 1,713 s booked a relay for 328 s. | A wait for a first pair counts for at most 4 lifetimes of a segment, or one cycle of the slowest link. A study's circuits grow only after a first pair. |
| 7305685 | A booking is at most 16,384 slots, here 49 ms, which was too short to purify. The planner had checked the length of a circuit that books nothing. | It checks the booked length, and such a circuit may book up to 524,288 slots. |
| 7325039 | The cut-off was shorter than a herald, and every tree of every route was rehearsed for 200,000 events: 15 s. | Such a route is refused without a rehearsal: 0.1 s. |
| 7209068, 8291194, 8371139, 7313209 | Circuits on links of microseconds ran until the deadline, under 20% loss with purification, or under a policy that discards all. | Circuits that have never given a pair rest for eight times as long as they ran. |
| 9312251, 9320923 | No request was hopeless. Two circuits were declined in turn, each for the start that a node held for the other, and moved past their deadlines: 53,735 bookings in 0.2 s. | After four declines, a circuit stands aside for two round trips at one decline in four. |
| 8291194 | Each false report of a broken link rehearsed the same schemes of purification again. | The planner remembers them by their routes. |
| 8390180 | The planner expected 33 pairs by the deadline, and five segments passed the last swap. Its rehearsal ends with the first pair where pairs are rare, so it can be far out. | The check takes its chance from the long rehearsal of `estimate`, whether that is higher or lower. |

## What was not chosen

- Sending every circuit of a long-waiting queue to the back. A queue that is starved has waited as long as the one that starves it, and the site cannot tell which it is.
- Shortening circuits alone. Seed 8430046 then still failed, because two barren circuits raised boldness to that of a study.
- Only correcting the planner's check of the length. It refused four links of 8 µs with success 0.005, which a longer booking can hold.
- Resting after any long gap between pairs. A study of a policy that gives a thousandth of the planned rate would then read nine times too low. As it is, only its first pair is late.

## What remains

`endless` is a limit on CPU time, so a finite case on a slow machine can still reach it. The dearest cases have links of microseconds and disks of milliseconds, or a short cut-off
that has many routes rehearsed in vain (9292165). Two circuits give no pair although their rehearsals do: 9534409, which purifies with two memories at each end, and 9561582,
whose memories last 0.1 ms. Their causes are not known.

## What 288,000 cases at 4a99fd8 left

None broke a promise or failed the audit. Fifteen failed another check. The seeds are those of that commit.

| Kind | Seeds | What is known |
|---|---|---|
| `idle route` | 20301493, 20361254, 20435678, 20542795, 20644434, 20647384, 20660327, 20672251 | In each, the refusing site had a request of its own open in that ledger. So the route was not idle, and the check's table lacks that request. |
| `recovery` | 20395845, 20408928, 20532892 | A purified route gives no pair. The cause is not known. |
| `recovery` | 20672622 | Two requests cross at a relay with two memories, with no delays, and one of them expires. The cause is not known. |
| `restoring` | 20546450, 20592217 | A ledger came back later than the check allows. |
| `endless` | 20628752 | It ran for over 60 CPU seconds. |
