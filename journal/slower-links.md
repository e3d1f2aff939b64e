# Sites plan with the delays that nodes measure

## The problem

A poor link whose delay grew from 2.5 to 2.8 ms gave 0.2 pairs a second, and 93 with that delay from the start. Ten microseconds did the same to the ions.
A circuit gave up each try just before its herald came. The late herald then showed the link to be alive, so nothing ever suspected it. A chain missed its next round,
since a period is the herald's time and one microsecond. A link that was slower by more than twice `late_after` counted as down for good.

## The options

**Only wait longer for heralds.** We kept this as a bridge, but it cannot be the answer. A good link's memory would miss every second tick for one microsecond more, and a timetable's rounds,
lead and expiry are the same numbers at all its nodes, which no node can move alone.

**Slack in every plan** would cost every clean run, and only move the cliff. We built neither by itself.

**Plan again** is what we chose. The booking site plans on a copy of the network with the measured delays. Each table names those of its route, and every node unpacks it with them. So the
plan is the one that the site would have made from the start, for chains, circuits and purification alike, and the two ends still work out the same terms. The grade and the refusals stay with the map.

No rule changed. The Spin models already let a message take any time, and leases, fades and fidelities are checked against clock readings. 3,000 cases of the explorer passed, 727 of them with slowed links.

## Measuring

A herald's time of sending is known, so each is a free sample. A round trip would cancel the clocks' difference, but could not tell the two directions apart, and needs probes on healthy links.
A node instead takes the least sample that it has seen as the base. One that starts on a slowed link underrates it by up to four clock errors, but its heralds are then in time.
A late sample counts only if a ping's answer is late too, or every pause would cause new plans. Repeats are no samples, or loss would.

Each direction has one owner, its receiver, and pings carry the result across. Two estimates of one delay would have made a site go back and forth. A booking whose table differs from
a node's figures makes the node report again, which covers lost reports and restarts. Sites probe slowed links ever more seldom, since a link that they avoid carries no heralds.

## What went wrong on the way

Figures are pairs in 100 ms on two hops of 2 ms with timetables, where a clean run gives about 115.

| Tried | Result |
|---|---|
| Rounding estimates up by a 32nd of the delay | Needless for one step, and a second step of that size changed the timetable for the worse under jitter (83 for 99). An estimate now runs ahead only once it keeps rising. |
| Adopting each direction's report by itself | Four plans for one change. All pending rises are now adopted together. |
| Letting the chains that were booked with the old delays fail | They fill a base timeout of the calendars. A creeping delay gave 50 to 115. |
| Aborting those chains | Worse, at 25 to 100: they all came back as urgent retries, and the route counted them twice. |
| Recalling them, as for an urgent request | 75 to 130, and mostly 110. |
| Ending an estimate only on a sample as quick as the least of all | Under jitter that may never come, and a route kept a worse timetable. A sixteenth of the jitter is now near enough. |
| Recalling chains when a link gets quicker too | They would have worked. Booked anew in one rush, they crowded a narrow site, and a route stayed a third slower for two seconds, which we first blamed on jitter. Only a rise recalls now, and it is back within 0.7 s of the fault's end. |
| Carrying over what prices had taught a route | A wrong guess at the last two rows' cause. Dropped. |

A slight fall is believed only after eight base timeouts, so a wavering link costs one change of plan and not one for each waver.

On 130 drawn routes, a tenth more delay on some or all directions in mid-run gave 0.85 to 1.2 times the rate that it gave from the start on 129, and 1.23 on the other.
`continental` delivers the very same requests. Its instructions a request went from 599,150 to 601,456, mostly for timing the heralds. Fewer reads in the event queue made that 600,978, and
two calls fewer for each message or booking 598,020.

## When only purification will do

A request that was given timetables got nothing if, on the slower link, only a circuit that purifies could keep its fidelity. Such circuits now stand in. A new request goes to them, and so to the sequencer,
and the sequencer moves a pair over when it finds no route for its chain. They have a queue of their own, which hands its pairs back once a timetable fits. In one queue with the usual circuits, the latest pair would decide that for all.
One link of 2 ms that became 8 ms slower then gave 113 pairs in 500 ms, and 104 to 121 with that delay from the start. Restarts of either site, and a second slow spell, changed little.

## What is left

An open request that the follower books gets nothing in that case, until it ends or the link is quick again. Only the sequencer books circuits, and the verdicts rely on one end alone booking a request's pairs.
A handover would therefore need a new kind of ledger entry. Giving every request with a `min_fidelity` to the sequencer would cost runs that have no fault. We built neither.
A deadline so close that it needs plans of its own gets no stand-in either.
