# What the explorer draws and checks

A search finds only what its cases can reach. This file lists what is drawn and what is excused.
[exploring-faults.md](exploring-faults.md) and [exploring-with-clients.md](exploring-with-clients.md) give the reasons, and
[the manual](../docs/explore.md) the command.

## Cases

A *case* is drawn from one seed. It has 2 to 16 nodes, with hardware, channel, protocol settings and
built-in load. Most values are ordinary. Some are poor or odd, such as microsecond links, one memory, 20% loss, or a clock
error longer than a link. Half of the cases have [link repair](../docs/faults.md#lossy-links).

Each site also has an [outside client](../docs/clients.md), which speaks the line protocol to the site's real gateway. It asks for
up to 40 `keep` or `measure` pairs, often with a deadline that passes while they are under way. It uses its halves at once,
late or never. Either end cancels, at a random time or just as a pair arrives. Keys come again, with the same or other
terms, also after restarts and wipes. After a crash the client resumes from its cursors, or reads its whole history again.

| Share | Faults |
|---|---|
| 10% | None, and no loss. |
| 6% | None either. Circuits cross three relays or more, and memories only just last. |
| 6% | None either. Links need several rounds, and each request is cancelled while its first pair is under way. |
| 6% | Late ledger updates, as below, with no loss and no link repair. |
| 12% | Leases are long, and a site is cut off, in one direction or both, just as its pairs are being committed. |
| 8% | Leases are long, and a site restarts at once while its peers hold its pairs. One of them may not answer. |
| 4% | The nodes of a long route restart at once, while bookings are on their way to them. |
| 48% | Up to 20 [faults](../docs/scenarios.md#faults) of any kind, of which some wait for [a bad moment](../docs/faults.md#crashing-at-a-bad-moment) or strike just as the last one ends. Disks may be full for a while. |

The last kind may also have these sequences, which chance alone would hardly ever make.

| Sequence | What happens |
|---|---|
| Divergent suffix | A site writes what no peer hears, and is wiped. Later its old disk comes back. |
| Late ledger updates | A peer's answer to a restarted site is held up, and reaches a later incarnation that has an older disk. |
| Replaced host | Two sites are wiped in turn. Then several nodes are lost at once, each with its disk. `sim` has no mirrors, so a ledger may be gone if both its sites are among them. |
| Second loss | A site has a ledger back, but cannot store it yet, when the other site loses its disk too. The ledger may be gone, but must not contradict itself. |
| Quick restarts | Nodes are back so soon that bookings from before their deaths are still on their way. |

About two cases in five may have [circuits](checking-circuits.md): under `greedy`, or under `auto` with poor swaps and links. A
quarter of those set a cut-off, and three in ten a policy that is random, raises exceptions, returns nonsense, never swaps
or discards everything. With such a policy, or a cut-off below the fade time, probes need only end. One case in ten has an
attempt period, and half of those have links with no delay.

Every fault is undone. After a calm, *probes* ask for one more pair between the sites that had built-in clients.

## Failures

| Failure | Means |
|---|---|
| `use`, `memory`, `outcome`, `order`, `dropped`, `physics` | The [audit](../docs/audit.md) found a violation. |
| `unchecked` | The audit had a gap, other than a lost ledger. |
| `keys` | A key named two requests, or was refused after it had been accepted, or passed with other terms. |
| `events` | A cursor meant two different events, or one site never told an event that the other did. |
| `unended`, `unanswered` | An accepted request did not end at both sites, or a command got no answer. |
| `one-sided` | A pair opened at one end only, with no fault and no loss. Or the other end had the commit in time. Or, with no loss, it had a quarter of the window and two round trips in which to ask. |
| `verdict` | A pair that a client saw got no verdict before its request ended. Or it was void, although it opened at both ends and neither crashed, or although there was no fault and no loss. |
| `restoring` | With no loss, a site that had lost its disk did not have a ledger back after twelve round trips of calm, each with a write at both ends. |
| `repeated fault` | A fault struck a node twice. |
| `old chain` | A restarted node loaded a memory for a chain that was planned before it started, or declined one. |
| `recovery` | A probe was not delivered. It is excused if no route fits, or if a chain's chance is under 3%. For a circuit, that chance comes from a long rehearsal. It may also be refused as `overloaded` behind such a probe. Loss can look like a cut, so on a lossy channel a probe that is refused as `unreachable` is sent again until its deadline. |
| `exception` | The protocol, the gateway, the engine or the auditor raised one. |
| `endless` | The simulation took more than 60 s of CPU time. |

A ledger counts as *lost* only if one site lost its disk before the other, having lost its own, had answered its client
about that ledger again. Only then are its keys, events and verdicts not judged. Its probes still are.

## How often a planted bug is found

A bug that one case in 400 finds is lost by the next change to the draws, and its test takes minutes. Six were like that. Each needed a
moment that no kind of case aimed at, or missed it for a plain reason.

| Planted bug | Why it was rare | Found now, by the kind that aims at it |
|---|---|---|
| An end never falls back | Its confirm must be lost one way only, and for the whole lease. A scenario's `confirmed` is strict, so it also needs `auto`. | 11 of 40 |
| An end never asks | The check allows two round trips across the whole network, which a large one does not leave within a lease. | 9 of 40 |
| An update to an earlier incarnation is taken in | The ledger must grow between the two deaths, and link repair must not resend the held update. | 12 of 20 |
| A lease on the herald outlives its round | A cancel must fall between two rounds of one link. | 17 of 30 |
| A relay forwards only some results | With time to spare, a query repairs it. None of 50 cases with no fault found it. | 21 of 30 |
| A restarted node answers old chains | The booking must be on an earlier link than the node's own as it dies. | 11 of 25 |

That is 1.8 to 4.2% of all cases for each, so 400 miss the rarest less than once in a thousand times, even if no other kind finds it. The slowest of these tests took 300 s before, and takes under a
minute. Trying the known seed first would have been quicker still, but is a hint, and would have left the explorer as blind as it was.

## Shrinking and replaying

The search stops at the first failure and exits with status 1. `--keep-going` lists them all. It then spends up to three
minutes of CPU time dropping clients' steps, faults, requests, nodes and odd settings for as long as the failure stays. It
writes the result to `--out`: a scenario folder, with the outside clients' steps and the full disks in `script.json`.

`--replay DIR` judges such a folder again. With `--out` it keeps the run folder, for `check`, `explain` and `report`, and
all that the clients were told in `clients.jsonl`. `swapchain sim DIR` runs the scenario without the script.
`--seed N --schedules 1` repeats one whole case, on the same version of swapchain.

## Coverage

The output counts the cases that took each rare path, such as a divergent suffix being cut off a ledger. A search says
nothing about a path that it never took. It does not cover faults that are never undone, or anything that needs real
processes, such as signals and mirrors. The [outside check](../docs/witness.md) covers the latter.

The tests run 400 fixed cases. They check that those find every bug in `tests/planted.py`, and a planted breach of each
Rule above. `tests/faults/test_found_by_the_explorer.py` has the bugs that the search has found.
