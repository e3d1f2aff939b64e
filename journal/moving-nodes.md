# Moving nodes away from a slow machine

This builds on [recovery](recovery.md), and replaces what [placement](placement.md) says of a placement that is made once. The rule for when to move [has changed since](balancing-all-the-time.md).

**Problem.** The machines go through simulated time together, so the slowest sets the pace. One of 16 that shared its cores with busy
programs cost a whole run a third. Speeds are measured at the start, and that machine turned slow just after it.

## The mechanism

| Option, weighed on paper | Verdict |
|---|---|
| Hand a few nodes over while the others run | Bounds, inboxes, the bridge's links and the write log's slots are all laid out before the fork. Each would need a way to change, and a new protocol to agree on the change. |
| A new generation at a fresh checkpoint (chosen) | It is the path that every recovery takes, so the model and the tests cover it. It stops the run for 3 to 5 s. |

We meant to hold the nodes from the checkpoint until the new generation, so that nothing would be done again. But standing still
for those seconds costs what running them twice does, so they simply run on.

## Knowing who is slow

A core with no work spins, so CPU time says nothing. Each host instead looks 40 times a second at how many of its nodes are awake, up
to the number of its cores. That counts a node that waits for a core too, as it does beside a busy program. The tallies ride on the heartbeats.

Our first rule for when to move (473ed3f) was that of renting or buying skis. The first host added up what an even placement would have saved, over each of
a dozen spans of the past. It asked for a move once that was half of a move's cost, and one whole cost more for each move of the last five minutes. Every
machine then got a new share. That rule [did harm](#the-rule-that-did-harm), and was replaced.

Two mistakes in it showed at once:

- The span that had lost most began before the machine turned slow, so a machine at half speed was given 0.61 of a share. The factors
  were then taken from the later half of that span.
- The time that was left was worked out from the last second's speed, which is near zero during a checkpoint. On four real machines
  that caused a move of 11% with 35 s to go. It now uses the generation's mean speed.

## Where the nodes go

A moved node takes its ledger's whole history and its unaudited trace along, and those must then be copied to two more machines. So
few should move. These are `generate continental --scale 4` on 16 machines, with one machine's share halved, and with two machines lost.
Each cell has those two figures. The cost of a cut is the sum that METIS minimises, and was 183 before.

| Method | Load that moves | Most that is new on one machine | Links cut (453 before) | Cost of the cut |
|---|---|---|---|---|
| METIS anew, and each machine gets the part that it has most of | 42%, 41% | 100%, 100% | 431, 403 | 180, 170 |
| A flow between neighbours, node by node (c2d9ef7) | 7%, 18% | 20%, 28% | 587, 695 | 332, 430 |
| The same flow, and METIS draws each border (chosen) | 12%, 25% | 35%, 42% | 461, 476 | 197, 226 |

We expected moving the best-tied node first to keep quick links inside a machine. It follows them instead, and leaves a ragged border. On
`continental` it cut 253 links where METIS cuts 109, and the quickest cut link fell from 5.5 to 3.5 ms. That would have been paid for
during the rest of the run. Giving a slow machine's surplus only to its neighbours was not tried: five of them would each carry a tenth more.

METIS has no fixed vertices. So the far 40% of each side becomes one vertex, too heavy to share a side with the other. A machine that
joins has no side yet. With a vertex that had no links, METIS gave it all of a neighbour's nodes or a scattered half, so it now starts from one
node where borders meet. Shifting takes 0.1 s on 16 machines, and 0.3 to 0.6 s on 40. Weighing the network first takes
up to 1.8 s, so the two likeliest proposers do that ahead of time. Otherwise the next keeper's turn to propose would come before the first had finished.

A loss uses the same shift. It used to divide the map anew by cores alone, which also forgot the speeds that were measured at the start.

## On real machines

These are runs of `continental` on four virtual machines of 8 cores. Each move stopped the run for 3.2 to 4.5 s, and 1.3 to 2.8 s were done again. Every
run was audited clean. In one, a machine was slow of its own accord, and moving 22% of its work took the speed from about 0.45 to 0.58.

**A machine that waits does not look idle.** With eight busy programs on one machine the speed halved, but the others' busy share fell only from
0.87 to 0.62. With time to spare they take more and shorter turns. So the first moves came late, and took a quarter of the work where half was due.

| Signal on the three other machines | At a speed of 0.71 | At 0.35 | Ratio, which should be 0.49 |
|---|---|---|---|
| Nodes awake, up to the cores | 0.87, 0.87, 0.95 | 0.64, 0.59, 0.70 | 0.72 |
| Its square (chosen) | | | 0.52 |
| Share of the time with work for every core | 0.57, 0.63, 0.82 | 0.28, 0.28, 0.34 | 0.45 |
| Nodes awake, without a limit | 14, 17, 23 | 8, 9, 9 | 0.49 |

The last two would have done too. We kept the first, which was the steadiest, and squared it.

**Less work does not help beside a busy program.** This we had not expected at all.

| The busy machine's share | Speed, first run | Second run |
|---|---|---|
| Whole, before the programs started | 0.82 | 0.75 |
| Whole | 0.38 | 0.41 |
| 73% | 0.38 | 0.35 |
| 55%, and 36% in the second run | 0.33 | 0.44 |

Our reading is that a woken node waits for the program's time slice to end, and its neighbours on other machines wait with it. That would not depend
on how many nodes there are. So such a machine now *rests*: the next generation leaves it out, as if it were lost. Three machines should then hold about
0.6, and 15 of 16 should lose 6%. A member with no nodes was no option, since nothing would hold its clock back.

We do not try to tell a busy neighbour from a slow processor. On eight machines or more, resting costs at most 8% more than the right smaller share, which
is less than a second move and the wait for it. On fewer, a smaller share is tried first. Shorter time slices for the nodes might cure the cause on recent kernels, and were not tried.

## The rule that did harm

We had tried it mostly on machines that we had made slow. On ordinary shared ones it moved too. One run of 40 simulated seconds on four machines made a
move and delivered 13,700 requests a wall second, where another with none delivered 21,400. A long run on eight fell from 17,000 to between 12,000 and 14,000 after three moves.
We did not separate how much of that the moves caused, and how much the slowness that set them off. But the rule's premise was wrong: a sum of small past losses says little
of the future when speeds wander, and a placement that is fitted to one moment is worse than an even one at the next.

| Option | Verdict |
|---|---|
| Undo a move that has not raised the speed | The speed wanders by a fifth anyway, so the verdict would often be wrong, and each wrong one costs another move. Not built. |
| Move only on strong and lasting evidence (chosen) | One and the same machine must be saturated, and manage under 60% of its share, in each of five periods of 4 s. Only its own share changes. |

Copying a checkpoint lasts for one or two such periods. A round of the live audit can last for all five, so two must be free of one. The price is
that a machine at half speed now costs 10 s before anything is done. With the move and the rest, one of 16 should cost a run of three minutes about 14%, where we wanted 10%, and
a long run 6 to 10%.

One run of 110 simulated seconds on the four machines tried this rule, with the live audit on. Nothing moved in the first 70 s, while the speed wandered between 0.46
and 0.78. Then eight busy programs took it to 0.24. Some 30 s later 71% of that machine's work was moved, which stopped the run for 4.1 s and did 4.3 s again, and the speed was about
0.43 from then on.

**On 16 machines the rule missed the slow one** (fca13d4). With eight busy programs on rank 5 from 20 s on, the run delivered 32,000 requests a wall second against 47,700, which is a third
less. It rested rank 14, which was also running one `sim`, and did not relieve rank 5 in the remaining 200 s. So the estimate of 14% above did not hold. We do not know why. After a move the rule
needs ten periods in a row with the same machine the busiest, and among 15 noisy machines one other being busier once starts the count again. That is a guess, since the tallies were not logged.
