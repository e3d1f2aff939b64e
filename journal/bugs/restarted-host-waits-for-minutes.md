# A restarted host answered nothing for minutes

**Found by** a tester of the core. Under `--speed auto`, it killed and restarted one of three hosts just as load began on an idle cluster.

**Cause.** A host goes on after the time that it had reserved, which is 10 wall seconds' worth at its earlier speed. That was 200 simulated
seconds. The others had to simulate all of them under the new load, a hundred times more slowly.

**Fix.** Under `up`, a host that has hurried for 20 wall seconds towards the time of a machine that has joined skips the rest, as it does
after it has been left behind. The tester's case now answers after 23 seconds.

**Cost.** The skip is logged as a `pause`, and counts against the deadlines of every machine's requests, as that of a takeover does.

**Not taken.** A smaller reservation would shorten the time for which machines go on without a majority. And a host cannot start at
the last time that its folder shows, since that folder may be an old copy.

**Test.** The first in `tests/cluster/test_bounded_waits.py`.
