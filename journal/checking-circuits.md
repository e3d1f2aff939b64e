# Checking circuits

## The problem

A circuit has no timetable and no commit point, and anyone's policy decides what its relays do. Every argument for the
Rules had rested on one of those, so none could be carried over. The design was attacked on paper, then in Spin, and then
as code.

## On paper

The first design reused a chain's `Abort` and its end role. Read against the code, it broke a Rule in five ways. All were
closed before the first circuit ran, and each is now a switch in `models/circuit.pml`.

| As first written | What goes wrong | Switch |
|---|---|---|
| A circuit is closed with an `Abort` | An abort frees a leased half, whose far end may have the commit | `CLOSE_FREES_LEASES`, `CLOSE_DROPS_RECORDS` |
| A policy can clear links on one side | Through a swap record, that frees a leased half too | `CLEAR_THROUGH_RECORDS` |
| The follower leases for whichever request | After a lost disk, the request is on one disk only | `LEASE_WHILE_RESTORING` |
| A restart's answer names the peer's pairs | A follower's lease has no pair yet, and the commit may still come | `ANSWER_LEAVES_OUT_LEASES`, `LEASE_AFTER_PEER_RESTARTED` |
| An end frees its half if the leases meet too late | Safe only if no local clock or state enters that decision | `OWN_CLOCK_DECIDES`, `ONE_END_DECIDES` |

## The model

The policy is the model's free choice: any swap or discard at any time. Results that carry no lease only inform the policy,
so they are left out, and a half needs only four states. Time and a second try on each link are searched apart, at 0.3 and
0.7 million states and about 1 and 4 seconds. They were not tried together. Spin found no flaw beyond those above.

The design gave no answer to a result for an unknown try. The code answers with `SegmentLost`, which frees a stranded half
sooner. The model shows the price: a relay must keep its swap records until every lease is over
(`FORGET_AFTER_BOTH_LEASES`), and must not answer so for a circuit that it does not know (`ANSWER_AFTER_RESTART`).

## What the explorer and the three failures at scale found

None of these is in the model's reach, and none let an application use a bad pair.

| Found | Cause |
|---|---|
| A `void` verdict on a pair that nobody saw | The sequencer doubted any pair whose *half* was older than the follower's restart. A pair cannot open before it has an identity, so that time now counts. |
| Routes that never gave a pair | Links start just in time, so a booking may reach a far node after the circuit's start. That node ignored it as late. |
| Seconds of CPU for one booking, and starved clients | With a policy, a circuit booked all memories for 1,000 times its wait for a pair. The calendar walks every slot of that. |
| No pair on a link of microseconds | The circuit lasted 5 µs, and the sequencer closed it before a follower whose clock was behind could lease. An end now waits out the clock error too. |
| No pair in 437 s, with 20 ms of clock error and links of 0.1 ms | A poor link tried once a delay. Each side then held its one memory for a herald while the other made different tries. A slot's successes are now two herald times apart on average. On one such link alone, which did not stall, that halves the rate. |
| No pair under a long `attempt_ms` | A link that should start 1 ms after another was rounded up to the next tick, long past the cut-off. Starts are now rounded down. |
| No pair with 3 ms of clock error | The sequencer waited for the far lease, since a handshake seemed to fit twice. That test now counts the swaps and the clock error. |
| A run that all but stopped | A `measure` end frees a memory at its herald, so its count of held halves did not change, and it did not notice the half. The follower leased only at its next timer, in a burst of over a thousand messages. Jitter reordered those beyond link repair's window, and its reports then fed on each other. It now leases at the herald, and the sequencer keeps only 128 spare pairs. |
| A slow restore under a long `attempt_ms` | The gaps between a ledger's retries grew with the attempt period, although messages wait for no tick. |
| Every planned circuit raised `TypeError`, but only when compiled | mypyc took a sum of floats for an integer. |

The explorer's checks needed two changes. A circuit's `COMMIT` names a try, so the check finds it through `PAIR`. And an end
may have died before its pair had an identity, so a death counts as a cause from the circuit's booking on. Pauses, and the
demand that a one-sided pair has a cause at all, still count from the pair's identity.
