# Slim roles for chains and circuits

The aim was to halve the cost of a relay's own part in a chain, and to make `run continental` 1.3 times as fast with swaps of 0.5.
The chains' part fell by a quarter, which is too little to show in the whole run. The circuits' two steps cut the nodes' CPU time by factors of 1.20 and 1.06.
No step changes a trace.

## The problem

Under `run` a turn starts with cold caches, so it pays for each object that it reads. A prototype relay of few, small classes had taken 0.81 of a relay's time.
But most of that prototype's gain was in the queue, the codec and the turn's loop. In our first profile the roles, link sides, calendar and memory pool had only 12% of a relay's samples, and the kernel had 48%.

Circuits were different. A relay's user time was nearly twice its kernel time, and over a fifth of it was in Python's library.

## How it was measured

We took samples of `run` on `generate continental --scale 0.125 --seed 7`, on four cores of an overloaded machine, and kept those from the middle of the run.
Wall rates varied threefold there, so each figure counts samples for each 1,000 that the relays spent in the kernel, which no step changes.
Each pair of builds ran in turn three times. A cell has the median and the range.

## Chains

| | Before | After |
|---|---|---|
| A relay's roles, sides, calendar and pool | 296 (287 to 302) | 225 (224 to 251) |
| All of a relay's user time | 1,324 (1,323 to 1,324) | 1,209 (1,209 to 1,273) |
| The same parts at a site | 137 (133 to 140) | 128 (121 to 133) |
| Relays and sites in all, with the kernel | 4,087 (3,997 to 4,089) | 4,096 (3,896 to 4,130) |

These changes were measured only together.

- A side keeps the lease that has come in as four numbers, and not as the message. It also copies its port and the few numbers that a herald or a lease needs, so that neither reads the link's plan.
- The fields that every booking reads lie together at the start of a plan, and the plan has the next node's port. A booking no longer reads a tuple to learn that no link is slowed.
- A demand keeps its first two segments in itself. In the plans that we sampled, none had more.
- Times and node numbers are `i64`.

**Pooled roles were not built.** We had expected a role and its two sides to lie on three pages. In running relays they lay on about 1.2, since they are made and freed together.
A busy relay's 50 roles did cover 36 pages, where a pool would take 8. But by our estimate a turn handles only six chains, so it would still read four or five pages in place of six.

**Copying all of a link's plan into the side** was left out too. It would save one cold page at each load, and cost two more cold lines at each booking.

**Making plans** looked dear in a count of instructions, but is start-up. The nodes of this network made 2,262 in the first half second, and then about 150 a second, beside 8,000 requests.

What is left is the first read of the role at each of a chain's seven events, of its plan at four of them, and the calendar's slots.

## Circuits

| With swaps of 0.5 | Before step 1 | After | Before step 2 | After |
|---|---|---|---|---|
| A relay's user time | 2,178 (1,984 to 2,337) | 1,561 (1,535 to 1,572) | 1,443 (1,366 to 1,557) | 1,277 (1,270 to 1,307) |
| Of that, in Python's library | 493 | 226 | 219 | 132 |
| A site's user time | 1,502 (1,328 to 1,665) | 1,245 (1,131 to 1,279) | 1,053 (1,021 to 1,233) | 1,001 (889 to 1,013) |
| Relays and sites in all, with the kernel | 4,976 (4,613 to 5,315) | 4,152 (3,973 to 4,167) | 3,794 (3,727 to 4,121) | 3,593 (3,471 to 3,642) |

The first two columns were compiled with `-O1` and the last two with `-O2`, and other work lies between them.

**Step 1.**

- A relay carries out the nested and the parallel policy by itself. It used to build a view for each swap, with an exponential for each segment, and call the policy through Python.
  [We had kept them as ordinary policies](cheaper-circuits.md), but `least_reach` already said all that they do. `tests/faults/test_built_in_policies.py` checks that asking them gives the same traces.
- A side copies its plan's numbers, and keeps its reserved memories as a batch of the memory pool's. A role has its two sides as fields.
- The division of memories works on one small object for each circuit. It used to sort the circuits and make several dicts whenever one came or went.
- Times, tries and sides are `i64`. `vec.remove`, which compares through Python, gave way to a loop.

**Step 2.**

- An end keeps its halves in an `IdentityMap` and an array, and not in dicts. It orders them by a loop over the route's places, and not by `sorted`.
- A relay remembers when each side's first half goes stale, so an event on one side does not read the other side's halves.
- A plan works out its policy once, and the states of its segments only if a view or a purification needs them.
- `min` of three numbers is a call into Python, and so is a choice between two tuples. The first was 1.5% of `sim`'s instructions.

Besides four settings of the small network, the first step was compared on 197 of the explorer's drawn cases, and the second on 120. All traces were the same to the byte.

## What misled us

- Over a whole short run with swaps of 0.5, the planner's rehearsals took half of the samples. They come before the measured window, so they lengthen the command and do not lower the rate.
- `perf` could not unwind the stacks of Python's library, so it could not say who called it. Callgrind could, switched on only after the warm-up. With the planning included it had not finished after ten minutes.
- The test that a node's objects stay flat under chosen circuits failed with a growth of 4,250 in 6 s, against a limit of 3,000. We took it for a leak of step 2.
  But the commit before that step, which changed the planner's choices of circuits, already gave 3,455. The count moves in waves between 180,000 and 185,000, as plans and closed circuits are kept and dropped.
  Its growth was -776 over 24 s and -1,528 over 48 s. So the test now runs for 24 s with the same limit, which would show a leak a quarter as large.

## What is left

A circuit's relay now spends 44% of its time in the kernel. A closed circuit keeps its swapped halves until its horizon, and frees them when they are cold.
Each heralded half is still two objects in turn, the side's `Try` and the relay's own.
