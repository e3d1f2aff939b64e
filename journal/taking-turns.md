# Taking turns

This replaces the design in [keeping time](keeping-time.md).

## The problem

At 2da377c every node woke on a timer and trailed a clock that was tied to the wall. That one choice was behind five faults:

- An almost idle network cost half as much as a full one, and a line of microsecond links ran at speed 0.014.
- A node gave up on a slow neighbour or disk after 0.15 s. So a busy machine changed the figures, once by 12% with no warning.
- The host signalled a node when the clock reached the fault's time, while the node was still 13 to 22 ms behind.
- Lag restarted a drain's allowance, so a drain could go on for ever.
- The clock's mapping had no barrier.

We rebuilt the time-keeping as the fix for these, and tuned it only after the other wrong answers were fixed.

## What was built (f923900)

Conservative parallel simulation with no clock at all. Each node's bound is in shared memory, and whoever raises one wakes the
neighbours that now have work and raises the bounds of those that have none. When all sleep, the last one searches for the
earliest event, and time jumps. The host has a single *limit*, and does everything, from faults to the drain's check, with all
nodes held just before the time in question. A pace is only a way of raising the limit.

- **No locks and no compare-and-swap.** A node can be killed at any instruction, so a lock would need recovery. A bound that was
  once true stays true, so racing writers can only leave one too low, and the search mends that. The search is spoilt by any
  turn that starts during it, which one cell detects.
- **The logic is compiled Python.** mypyc boxes every number that it reads from a `memoryview`, but reads a `vec` with one
  instruction. So the shared pages are mapped over the inside of a `vec`.
- **One socket pair for each node, as its inbox.** UDP on loopback can be delivered late or dropped, and exactness needs neither.
  A named Unix socket queues only 10 datagrams. A pair for each link would need 41,800 descriptors for the tenfold network.
- **Events of equal time go by sender.** With that, `run` writes `sim`'s traces byte for byte. This is the strongest test that
  the engine has: any race in the bounds shows as a differing trace. An outside review got it on 122 of 123 random networks,
  and the other one was a real fault in the drain.
- **An absent node is an idle node.** Its bound follows its neighbours', so nobody needs a special case for it.

## It was slower, and I blamed the wrong thing

Figures are speeds on `continental` for 4 simulated seconds, on 32 virtual cores that ran nothing else. One run each, unless a
range is given. The old engine held about 0.5.

| Try | Speed | Idle |
|---|---|---|
| The kernel picks the cores | 0.25 to 0.35 | 59% |
| Nodes pinned to one or four cores by measured load | 0.22 to 0.33 | 57 to 71% |
| Cores handed from node to node, with spinning | 0.12 to 0.28 | 39 to 67% |

I was sure that the cause was the cost of waking a halted virtual core, and wrote the whole hand-over on that guess. It made
things worse. A model of 25 lines, which drove the real bounds with made-up events and free wake-ups, then showed the cause in
its first run: 197 searches in 200 ms. The whole network was coming to a halt once a millisecond.

1. Two idle neighbours never told each other their first bound, because it was no gain on zero.
2. A node is woken only once it can go some way, and a small gain is not passed on. Each alone cannot halt a loop of nodes, but a
   node could hold back both amounts at once. Now a node with work always passes on the time of that work.

The model went from a speed of 1.25 and 423,000 turns a simulated second to 2.05 and 264,000. That is about one turn for each
node and round trip of its tightest link, which is the least that this scheme allows. I should have written the model first.

## Who picks the core (1a5dd54)

With the halts gone and the write log in, the two ways could be compared fairly.

| | On a real disk | With the folder in memory |
|---|---|---|
| The kernel | 1.34, 1.43 | 1.64 |
| Hand-over, earliest work first, with stealing | 1.60 to 1.93 | 1.70 to 1.84 |

The hand-over won. The loser is f923900's way of waking, and lives on as `clock/_dispatch.py`, which a build without a compiler
uses. The hand-over is in C because it waits without the interpreter's lock and needs compare-and-swap. It decides nothing about
time, so its worst failure is a lost core, which the host takes back within 20 ms.

Its first version hung `amnesia`: a node was killed while it was counted as waiting for work, and no core was ever started
again. Every count there is now one that the host works out afresh.

Waiting ten times as long for work (1.87), delaying steals by 50 µs (1.83), spinning without yielding (1.84) and leaving two cores
free (1.60) were all within the noise. Halving the threshold for waking gave 1.50.

## Idle regions (e90cf6d)

`uniform20` used 7 cores, at speed 1.4. Half of its relays are idle, and a turn could raise only 32 idle bounds, so it halted
every 3 ms. With no limit, a network with one client would flood all 920 nodes at every turn. The allowance now grows with the
number of nodes that the last search found busy, and ends as soon as nobody is awake. The model went from 3.9 to 13.8, and the
real run, on a busy machine, from 1.4 to 3.6 (7.3 with the folder in memory: the sync's latency is its limit now).

## Two ideas that gained nothing

Three runs each, in turn. Every turn starts with a cold TLB, so I expected a tenth or more.

| | Speed |
|---|---|
| As it is | 1.51 (the first run on that machine), 2.00, 2.11 |
| The interpreter's and our machine code copied into huge pages | 1.93, 1.88, 1.99 |
| That, and the bounds in a huge page too | 2.04, 2.03, 1.96 |

The code is in ed4cac3, and was taken out again. Holding a batch back until the sender's next turn was rejected on paper:
only links above 5 ms could do it, which are a quarter of all and the least used.

The kernel still takes 42% of the CPU, about half of it for sockets and half for switching processes.

Over the full job, in turn with 2da377c, 558aa4d delivered 29,861, 38,343 and 41,846 a wall second against 7,837, 9,520 and 10,104.
That includes the write log and the cheaper protocol. Two runs side by side held 0.72 and 0.83, where one alone held 2.0.

## Outside programs

They live in wall time, so their commands are stamped at the limit, which under `up` stays within a beat of the nodes. In the
last microsecond of a lease, a site waits until the pair is used or the program has had its wall time. Waiting at the opening
would deadlock two programs that talk to each other before they use their halves.

At first a given `--speed` meant no waiting. But a cluster that has fallen behind catches up at full speed, and on busy cores
`teleport.py` then used 2 of 300 pairs, where the old engine used 77 to 243. A lease now always lasts its nominal wall time.
At speed 1 that is only 5 ms, so beside two busy loops on two cores the example still used only 2 to 82 pairs. A longer hold would
break the pace that the user asked for; `auto` has one, and used 271 or more.

## What the review found

- With no clock, a real fault has no length in simulated time. A line whose relay was stopped for one wall second was idle, and
  raced to the end of the run. The others now keep the speed that they had.
- The bound on standing still counted time in which the host itself was suspended.
- Machines that share no link are at different times, and the idle one ended the other's drain.
- A stalled host changed the figures with no warning. Any real fault now marks the rates as not to be trusted.
