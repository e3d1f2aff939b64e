# Of three machines, one came back from a pause as another died, and the two served nothing

**Found by.** An outside check of the clients' records, once. **It is still open.**

**How it shows.** In the simulator we paused one of three hosts for 1 to 25 seconds, and killed another from 0.2 s before its return to 1 s after. In 23 of 120 schedules the two that were left never served.
In each of those, the pause had lasted over 3 s, and the death came no later than the return.

**Cause.** After 3 seconds the paused machine loses its seat, and a council of two needs both. Nothing is lost. The cluster goes on when a host is started in the dead one's place, and `status` says that no machine can be lost until the third has its seat again.

**What we weighed.**

| Option | Why not |
|---|---|
| Never shrink to two voters | With one machine of three gone, a restart of either other host would then stop the cluster, and so would `down` and `up`. That story is more common. |
| Let the third machine break a tie in a council of two | One voter could then decide with the third, come back with an old folder, and form a quorum with the other voter, who never knew. A decision would be lost. |

**Test.** `test_a_machine_that_is_back_from_a_pause_stands_in_for_one_that_dies_just_then` in `tests/council/test_can_lose.py` is expected to fail.
