# Searching for broken promises

## The problem

The protocol was newly written and had run only the packaged scenarios. Its Rules had been argued on paper. Bugs were to
be expected where nobody had thought to look, and 100,000 schedules had to fit in about five minutes on 32 cores,
which is 100 ms each.

## Choices

**A schedule is an ordinary scenario.** The other way was to inject faults from inside the simulator, with its own
random source. That can reach any moment, but a failure could then be replayed only by the explorer, and never under
`run`. So the bad moments became values of a fault's `when`, and shrinking is editing a scenario.

**Traps, not a second event loop.** To crash between two effects of one step, a station asks an optional trap before
each send, write and trace record. Without a trap that is one pointer comparison. The trap raises an exception, and
the half-finished step is thrown away with the node. Real processes use the same code and then kill themselves.

**The real engine and the real auditor, on files.** An in-memory audit would be quicker, but would test other code
than users run. In `/dev/shm` a schedule takes 45 to 60 ms, compiled, on a busy shared machine. That was enough.

**Rare paths are read from the run's files.** Counters inside the protocol would cost the main job time. Traces and
disks already show abort causes, repeated submissions, restored entries and cut branches.

**Recovery is judged, too.** A protocol that does nothing breaks no promise: its requests just expire. After a calm,
each schedule asks for one more pair with an all but endless deadline.

## What it found

I expected safety bugs in leases and in the ledger's fencing. There were none. Nearly all the bugs were stalls, found
by the last request, and most needed odd hardware and no fault at all.

| Bug | Schedules | Fix |
|---|---|---|
| With links of microseconds, a calendar's ring was 24 ms long. A slow disk put every booking beyond it, and each was declined for ever. | about 2% | The ring grows (c43630c). |
| Two ends with one or two memories each filled their own calendar, declined the other, and followed the other's hint. | 5 in 1,500 | Every sixth decline of a booking adds a random wait (1f378b5). |
| The same under `greedy`, through failed links. | 1 in 10,000 | The same (dbf9145). |
| A clock error longer than a beat closed a measured pair before it opened. | 1 in 1,500 | A measured half has no memory to outlast (1f378b5). |
| With memories of 40 s, one lost commit held its request for 40 s. | 2 in 5,000 | A lease ends 100 ms after its hold (11a6a79). |
| With no hold and no slack, a pair closed in the microsecond in which it opened. | 1 in 5,000 | Plan for a hold of at least 1 µs (11a6a79). |
| Each copy of a duplicated letter got an answer, which was duplicated in turn: 17 million messages for one restart. | 2 in 5,000 | Letters are numbered (11a6a79). |
| Each lost herald made a request's next wait a tenth longer, without limit. | 2 in 10,000 | Only declines count, up to 60 beats (dbf9145). |
| After both disks were lost, a copy could keep a branch that its author had replaced. | 4 in 5,000 | The copy is aligned too (88f3065); the Spin model found it at the same time. |
| Such a copy, restored while the author also restarted, displaced entries that were agreed since. | 1 in 10,000 | See below (dbf9145). |
| After both disks were lost, a verdict could outlive its request. The client sent the request again, and it got a second one. | 1 in 55,000 | Such a request is refused, and its client makes a new one. |
| Under `greedy`, a request was refused if its deadline was shorter than a memory's life, since the timetable allows for tries until then. | 3 in 20,000 | Admission and booking do not count that allowance. |

The restored copy is the only bug that lost data after the ledger had started afresh. My first idea was to let the branch
with the later `Epoch` win. That is wrong with just one bad disk: an author can hold a late `Epoch` that never reached
the copy, while the copy holds agreed entries from before it. The rule that stands uses only an `Epoch` that has an
ordinary entry after it. Such an era was on both disks, so a copy that lacks it is certainly from an old disk.

## What the explorer itself got wrong

- `rollback` deleted later writes, so a rollback to before a wipe gave an empty disk. `amnesia` is written to bring
  back a dead branch that way, and never did. This came from reading; no search can find a fault that is too kind.
- Even then, only 1 of 1,500 schedules cut off a dead branch. It takes a partition, a wipe within it, and a rollback
  to just before the wipe. One storm in ten now has that sequence, and 1.7% of schedules reach the path.
- A run's allowance for draining ignored loss, so at 20% loss an outcome could still be on its way at the end.
- A probe's chance counted one round of heralds a link. Poor links need ten, so on a lossy channel two hopeless probes
  were held against the protocol. It does show a weakness: one lost herald aborts a chain that has rounds left.
- Greedy chains may block each other until they fade, by design, and a probe's deadline could be shorter than that.
- The calm was shorter than `fade_ms`, for which a restarted node must wait.
- The auditor took the quickest path through relays as the least time for news of a swap. A confirm can be quicker,
  because it passes through the far end. That flagged 1 schedule in 2,000.

No schedule has ever aborted a chain for a mismatch of tries. A side that misses a herald aborts at once, so two
neighbours never go on with different tries. The check stays as a guard, and a planted bug exercises it.
