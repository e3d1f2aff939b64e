# With clocks far apart, an accepted request got no pair

**Found by** the explorer, in case 990031721.

**How it showed.** On an idle route of four links with no delay, and a clock error of 19.2 ms, a request for fidelity 0.95 was accepted and expired after 91 simulated minutes.
`plan` expected 6.8 pairs a second. Eight seeds gave from 0 to 9 pairs in 40 s, and from 138 to 258 for a fidelity of 0.9. 0.2.0 refused the request, since its search gave up sooner.

**Cause.** The scheme worked in its rehearsal with a cut-off of 64 ms, which let no segment wait for the next tick, 80 ms later. The real cut-off had four clock errors added, since a segment's age is read from two clocks.
That made it 147 ms. So real segments did wait for a tick, relays swapped the oldest first, and nearly every pair was too poor.

**Tried in vain.** We first blamed the halves' decay while clocks differ, and shifted the links' ticks in the rehearsal. All 24 runs gave the same counts. Printing the circuit's table beside the rehearsal's limit showed the cause.

**Fix.** Nodes [imitate shorter lifetimes](../imitating-worse-memories.md) in place of that cut-off. Each reads its own half's age from its own clock, so nothing has to be added. The rehearsal also gives each node a clock.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`, and the test of clocks in `tests/planning/test_accepted_requests.py`.
