# Reproducing published waiting times

## The problem

Our audit shows that a run kept its promises, and not that its rates are those that others would compute. Five published
values can show that, but only if we match what their models assume. The [manual](../docs/published-values.md) has the results.

## What the models assume

We read both groups' code before writing any policy, since a summary leaves out what moves the third digit.

- **Iñesta et al.** cut off after the swaps of a slot, so a link is usable *at* age m. `cutoff_ms` is therefore inclusive. The
  inner links of a swapped segment try again, as ours do. The wait counts from an *empty* chain. Solving the Markov chain of
  their `Environment` class gave 1.388770 and 5.6.
- **Li, Coopmans and Elkouss** cut off the wait for a partner, and not a link's age. After a cut-off or a failed swap, *both*
  sides start from nothing. Only the waiting segment decays, with a pair's time constant. Our own convolution of that model gave
  471.97 and 242.35 slots. Their example stops at 3,000 slots, and the plain mean up to there is 467.8, so the tail matters.

## What the interface needed

A view has `waited`, the time since a segment last grew, beside its age. Restarting both sides could not be said at all, since a
relay knows nothing of the unfinished side's inner relays. We considered showing a policy its live swap records, so that inner
relays could stay idle. That covers a failed swap, but not the unfinished side after a cut-off. One action, `Clear`, covers both.
It only drops unswapped halves at relays, so it cannot break a promise.

Is it needed? With 4,000 pairs it seemed not: the results without it were within two standard errors. With more, it is:

| | Seeds | Published | With `Clear` | Without |
|---|---|---|---|---|
| No cut-off | 140 | 242 | 241.3 ± 0.5 | 239.6 ± 0.5 (the built-in `nested`) |
| Cut-offs | 40 | 472 | 471.6 ± 2.2 | 461.1 ± 2.1 |
| Their fidelity | 40 | 0.780 | 0.7803 ± 0.0002 | 0.7789 ± 0.0001 |

## Starting from an empty chain

One request for many pairs is the obvious load, and it is wrong. An inner link that came up for one pair is still there for the
next. A small slotted model of our own gave 1.3792 ± 0.0006 slots that way, and 1.3886 ± 0.0006 from empty. The examples have one
client that asks for a pair at a time. Its circuit closes with each pair, and the next is booked within the same slot.

## What the comparison found

The first run of doubling with cut-offs gave 692 ± 68 slots, with a clean audit. The trace had 1,113 circuits for 43 pairs. When
the sequencer's only leased half was lost, its circuit saw for an instant that no pair was wanted, and closed with all its good
segments (mended in 5c85e95). Any lone request on a poor route paid for that, and a busy route hid it.

Three scares seem to have been chance. A Monte Carlo of Li's model, written to check our reading, gave 476.6 ± 1.9, and we suspected the
published value until the convolution confirmed it. And `rare_links` is two standard errors high on the benchmark's eight seeds.
Forty further seeds give 149.74 ± 0.22. We kept the first eight. `doubling` gave 239.1 ± 1.1 on seeds 9 to 40, but
241.9 ± 0.6 on the next hundred.

A fourth was real. At 623f67b, `doubling_cutoffs` gave 489.0 ± 5.2 on the eight seeds, and 492 on eight further ones.
`Run.routes` showed two circuits for each pair. Since 3b316d5, a circuit that gave too few pairs made the next ones short. A circuit for one pair
closes with that pair, so every one that ran to its end looked poor, and each end lost the half-built segments. In 250 s of seed 9 there were 992 circuits
for 480 pairs. When an empty circuit under a policy no longer counted as poor, there were 500 for 498. With that change (23b6f0d), the eight seeds give 478.1 ± 5.0.

`scheduler = "auto"` gave the same figures as `greedy`. The examples say `greedy`, since a booked circuit's length is limited by
the calendar, and its end loses half-built segments.

## Swaps that fail in the same slot

All five values had either two links or swaps that never fail, or else a policy that waits. Four sure links with swaps of 0.5
must take 8 slots, and took 6.73. With zero delays nodes took turns by number, so the first relay's failure reached the second
before that had swapped, and it kept its other half. Delays of 1 µs gave 8, which showed the cure: an instant has rounds, as in
a VHDL simulator, and what is sent in one arrives in the next. Changing the relay, so that it decides only at the end of an instant,
would have mended this case alone. The benchmark now solves the model's Markov chain itself, for any length.

## The cut-off that nobody set

`nested` gave 3.45 pairs a second on eight poor links, and 4.34 with a cut-off of 90 s that could never apply. We first suspected
the planner's own cut-off, but no trace had a `cut off` record. They had 6,937 `unwanted` ones against 1,520, and 1,561 circuits for 690
pairs. A circuit for one pair was booked for about one mean wait, and its end discarded every good segment. Setting any cut-off
happened to select a long circuit. Where a circuit has the network to itself, it now lasts for 20 waits or 20 lifetimes, whichever is
less, and closes as before once no pair is wanted.
