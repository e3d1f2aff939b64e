# A clock below zero made a message that could not be sent

**Found by** the drawn cases of `test_several_jobs.py`. They are the first to put the explorer's scenarios through the codec, since a lone `sim` passes objects.

**How it showed.** A relay declined a booking in its first half millisecond, and the codec raised: the `Abort` had a level of -7 in a field without a sign. Under `run` that is an exception in the node.

**Cause.** `PriorityMix` took priorities to be mixed until time 0. With a clock error, a node's clock starts below that, and the running mean then moved by a negative step.

**Fix.** They are mixed until a time before any clock's. `test_uneven_priorities.py` has the case.
