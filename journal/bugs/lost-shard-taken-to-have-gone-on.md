# A cut-off machine's whole traces were called cut short

**Found by** a run of the whole suite, once in three: the test of three machines with one broken wire.

**How it showed.** The leader's machine lost a wire, and was taken over. Once it was back, `down` exited 1, and said that the traces of its six nodes were cut short from 165 to 2,001 ms. They were whole.

**Cause.** A shard reports a time that every live shard has got to. The new leader had never heard the cut-off shard, so its census gave 0, and the others then reported their own time, 1,794 ms.
The cut-off shard had stood still since 165 ms. Its mark was below the time in the map, which is how an old snapshot of its folder looks, so it did not vouch for its traces.

**Fix.** While the census lacks a live shard, a report keeps the last time that was known.

**A second cause.** The same test failed once more in four runs of the suite. The shard had started again, and was sent away before it served. That makes it `ending`, which counts as live, so the map again gave it the others' time. Now only a shard that has served in its epoch gets that time. By reading, one that is sent away within a quarter of a second of serving can still get it.

**Cost.** None. The crashes of the lost nodes are now logged nearer to the time at which they stopped.

**Wrong guesses.** The freeing of earlier traces, and a `down` that came before the folder was retired. The folder's `mark.json` beside the map showed the cause.

**Test.** `tests/cluster/test_liaison.py`, and `test_a_shard_that_is_sent_away_before_it_serves_has_not_got_as_far_as_the_others`.
