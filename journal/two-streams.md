# A ledger of two streams

## The problem

A request is accepted only when both ends have it on disk, both ends must see one outcome and one order, and either
end may come back with an empty disk or an old one. There are only two parties, so there is no majority to ask.
Clients wait for one request before they make the next, so each crossing of the network in a request's life costs
throughput directly.

## One log, or two streams

The first design was one log, kept by a sequencer and copied to a follower. A request made at the follower then needs
a crossing before it is even logged. But acceptance needs no order; only verdicts do. So each end writes its own
stream and copies the other's, and the sequencer's stream alone holds verdicts.

| Crossings, from submission to outcome | Follower's request | Sequencer's request |
|---|---|---|
| One log (on paper) | 5 | 6 |
| Two streams (on paper) | 4 | 5 |
| Two streams, measured | 4.05 | 5.05 |

The four are the booking with the request, the leases, the follower's report and the verdict. The sequencer also
waits for the verdict's acknowledgement. The measurement is one `leased` request in `sim`, over 40 hops with 24 ms
for a crossing, perfect links and a disk of 0.01 ms: 97.3 and 121.3 ms. The single log was never built. Its 6 assumes
that booking waits until the request is accepted. With the first point below it would be 5, so the second stream
itself saves a crossing only for the follower's requests.

- **The booking rides with the request.** An end leases only with the request on its own disk, so a commit, which
  holds the far end's lease, proves acceptance. No acknowledgement has to come back first.
- **The follower's reports are entries of its stream.** They get retries, order and de-duplication from the code that
  moves entries anyway, and a restarted sequencer finds the unanswered ones by reading the ledger. The price is one
  more disk write on the way of each pair.

## Coming back with the wrong disk

A restarted end cannot tell a current disk from an old one, so it always reconciles. Each option below is a switch
in `models/ledger.pml`, and Spin finds a counterexample to each.

| Option | Switch | How it fails |
|---|---|---|
| Trust the disk | `TRUST_THE_DISK` | A wiped end answers from nothing. |
| Compare lengths, and let the longer win | `LENGTHS_ONLY` | An entry is written and not sent. The disk is wiped, the next life writes another in that place, and the first disk is restored. Same length, different entries. |
| No marker for a life that writes nothing | `NO_EPOCH` | The same, except that the life in between only answers, from a ledger without the entry. The old disk then brings the entry back. |
| On a fork, the later era wins | `LATER_EPOCH_WINS` | Raft's figure 8. Life 2 writes its era and sends nothing. Life 3, on life 1's disk, gets an entry of era 1 agreed and told. Life 2's disk comes back, has the later era, and cuts it. |
| Send an entry while it is being synced | `TELL_BEFORE_THE_AUTHORS_SYNC` | It would save a disk write's time. But the copy can then hold what the author never had on disk: a plain crash of the author and one wipe lose an entry that was told. It was [made safe later](fewer-crossings.md). |
| Restore only one's own stream | `OWN_STREAM_ONLY` | The end counts as recovered while the other's entries are on one disk only. |
| Take letters from or to an earlier life | `FROM_ANY_BOOT`, `TO_ANY_BOOT` | A delayed entry lands on a place that has been filled anew, or a stale answer passes for the reply to this life's question. |

What was chosen: every life begins its stream with an `Epoch` and does nothing until that is on both disks, so two
branches always part at an era, and the eras' places are enough to find the fork. On a fork **the copy wins over the
author**. An entry is told only once it is in the copy, and the copy only grows, so a branch that the copy lacks was
never told.

## What was argued, and what checking showed

| Claim | Result |
|---|---|
| The copy wins rightly unless both ends lose their disks. | Holds, and can be said more exactly: unless the second loses its disk before the first is `READY` again. One end may lose its disk over and over, and the other may crash meanwhile. |
| The era stops an old disk from bringing entries back. | Holds. |
| Reconciling ends under any mix of restarts. | False twice; both are fixed. |

[Model checking](model-checking.md) has the bounds, and the two bugs.

## Storage

120 writers at once on 32 cores, each syncing every commit. One run each.

| Store | Commits a second | Median latency |
|---|---|---|
| SQLite, WAL, full sync | 17,900 to 21,600 | 4.8 to 5.5 ms |
| Plain append and `fdatasync` | 19,700 to 23,400 | 4.5 to 4.8 ms |
| A preallocated file | 25,000 | 4.1 to 4.4 ms |
| `O_DIRECT` and `O_DSYNC` | 26,000 | 3.9 to 4.4 ms |

The device is the limit. The best of these buys about a millisecond, and would need its own checksums and its own
recovery from torn writes. So SQLite was kept, as one append-only table with one row for each group commit of all an
endpoint's ledgers. A row is all or nothing, which the protocol leans on: a verdict never reaches the disk without the
request that it names, nor an era without the entries that were restored before it.
