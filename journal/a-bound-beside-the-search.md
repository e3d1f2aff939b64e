# A bound on fidelity, beside the search

## The problem

A `low_fidelity` refusal is final, and programs took it for a statement about the hardware. It is the end of a bounded search, whose edge moves with the luck of its rehearsals.
Three wider searches and [imagined memories](imitating-worse-memories.md) each left networks on which better hardware was refused. Only the message said that this was no proof, and only sometimes.

## The choice

The refusal now has two parts. `fidelity_bound` is what no plan can pass, and `ruled_out` says whether the request asks for that much. Any other refusal says only that the planner found no plan.

| Bound | Why not, or why |
|---|---|
| The best of the planner's schemes if nothing waits, which the message used before | Which schemes there are depends on the noise, and which routes on a pruned search. So it is neither a bound on all plans nor sure to rise. |
| The best route's fidelity with no storage | Purification beats it. |
| **Only noise that no plan avoids, with a shortest path for each basis by itself** | Each term falls with better hardware, and a further link can only shorten a path. |

Without purification it counts links, swaps, the relays' wait for heralds, and the ends' wait for each other's leases. On four links of 1 ms, delivered pairs came within 0.012 of it.
With purification only the last term is left, so it is weak, and for `measure` pairs it is 1. Most refusals near the edge are therefore not ruled out, which is the truth about them.

A new reason in place of the two fields would have broken the programs that know `low_fidelity`. Asking again is in vain either way.

## What is left

A later fade can still use up the search's budget, on 2 of 593 drawn networks. On paper, a scheme could be charged only for those that need no longer lifetimes than it does, or each octave of lifetime could have its own budget.
The first is hardly a budget, and the second multiplies the time for which a site stands still. Neither was built.
