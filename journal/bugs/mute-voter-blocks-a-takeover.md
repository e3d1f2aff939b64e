# One machine that could not vote blocked a takeover among five

**Found by** a tester of the core, by reading. A test with real hosts, of which one sent heartbeats but answered no vote, then showed it.

**Cause.** A proposer needed the answer of every voter that it heard. And a host that started again counted no answer as fresh
if it had waited for some other machine's, so a takeover would then have left every survivor gathering.

**Fix.** A majority of the votes is enough, as in `models/ballots.pml`. A voter that does not answer inherits nothing, and if it holds
the mirror there is no takeover. Each answer to a starting host is judged by when it came.

**Cost.** A voter that takes over a second to answer gets none of the lost nodes.

**Test.** `test_a_voter_that_answers_only_heartbeats_prevents_no_takeover` in `tests/cluster/test_spares_and_voters.py`.
