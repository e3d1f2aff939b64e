# An heir waited for ever behind a broken wire

**Found by.** An outside reading of the code.

**How it showed.** An owner and one holder are lost, and the heir cannot reach the other holder. The shard never starts, though another machine could have fetched it.

**Cause.** The council heard only of the machines that a serving shard misses.

**Fix.** An heir reports a machine that it has called in vain for 15 wall seconds, though the council hears it. The shard then goes to that machine, or else to each other machine once.

**Cost.** A holder that is merely that slow to answer also makes the shard move.

**Tests.** `test_an_heir_that_cannot_reach_the_last_holder_passes_the_shard_on` and `test_a_shard_whose_holder_answers_nobody_tries_each_machine_once`.
