# `down` took a moment without a majority for its loss

**Found by** a test of five machines on starved cores. One host said "giving up after 5 s", though most of the voters were running.

**Cause.** `down` gave up once time had stood still for 5 wall seconds, if the machine had no right to serve at that instant. A stalled disk
and one election would do, and open requests were then left unsettled.

**Fix.** The right must itself have been missing throughout, and for 10 seconds. Time in which the shard had no turn hardly counts.

**Cost.** `down` takes up to 10 seconds longer on machines that really have no majority.

**Test.** `test_down_gives_up_on_a_majority_only_once_that_has_been_missing_for_long`.
