# What a restarted node waits for

## The problem

A restarted node left its memories alone for a whole `fade_ms`. With halves that never fade, a crash of 10 ms ended the
run: 32 requests delivered on a line of one relay, against about 490.

## What the promises need

`use` needs that no application uses a pair whose other half has been loaded over. Only a lease lets it use one.

- **A relay gives no lease.** Its unswapped halves belong to chains that it will never swap, so it needs no wait at all.
  The lease model never gave a relay one.
- **An end** must wait for its old leases, but only for those that the other end also holds, or may yet take.

## Ways to learn of the old leases

Only the last was built. The others fail on paper.

| Way | Why not |
|---|---|
| The longest lease that the scenario allows | An outside client may ask for any `hold_ms`. A limit would refuse requests that work today. |
| Read the requests on the own disk | The disk may be empty or old, and an end cannot tell. |
| The longest hold in the reconciled ledgers | It needs every peer's answer too, and waits for leases that ended long ago by use. |
| A register in the hardware that outlives the process | It is state that survives a crash, which nothing else assumes. |
| Each peer says what it still holds | Chosen. It rides the first letter of reconciling, so it costs no message. |

A peer's answer is only good if it takes no lease afterwards. So it gives up its unleased chains with the restarted end,
and ignores that end's older bookings. `models/restart.pml` has a counterexample for each.

The price is that a silent peer keeps the wait at the fade, as before. That cannot be helped: behind a partition it
may hold a lease on any memory, for any time.

The auditor had demanded that a half outlive its own lease. It now demands that only while the other end's lease lives too.

## Greedy leases lasted as long as the fade too

A greedy link tried for up to 65,535 rounds, and its leases ran to the end of the last. A relay's crash would strand
every client until its deadline. Rounds now stop after 100 ms or four beats, or when all fail with a chance of e^-20 if that
is later.

| Delivered in 3 s, with a 10 ms crash of | none | the relay | one end | a wiped end | all three |
|---|---|---|---|---|---|
| `calendar` | 499 | 485 | 495 | 489 | 495 |
| `calendar`, hold 200 ms | 499 | 462 | 497 | 478 | 495 |
| `greedy` | 668 | 624 | 621 | 624 | 664 |
| `greedy`, hold 200 ms | 668 | 581 | 580 | 581 | 664 |

## The same answer closes two more gaps

- **The watermark.** A restarted sequencer waited a fade before it ended an old request. It now waits for the time in the answer.
  My first version read the answer after the replay, so a replayed cancel ended its request at once; a transcript caught it.
- **A pair that opened only at a sequencer that then crashed** had no verdict. The follower now names the chains that it
  leased and never opened, and they are `void`. The explorer found that it also named chains booked just after the restart,
  which cannot have opened, so the sequencer drops those. Only a crash of both ends still loses a verdict.

An end also books nothing with a peer until that peer is `READY`. Starting at `MARKING` was a round trip sooner, but the
chains came before the peer could lease: 14 aborts in one wipe.
