# What a short cut took depended on the machines

**Found by.** The manual, which listed it as an exception to "`run` writes the same traces as `sim`".

**How it showed.** On three hosts, cuts of 0.1 ms gave other traces than `sim`, with and without jitter.

**Cause.** As a cut began, a node dropped the messages that had reached its process. Some that were in flight had not yet come from the other machine.
And a neighbour that was ahead could already have sent some from after the cut's end.

**Fix.** The time at which a message was sent decides. A node drops whatever was sent before a cut began, whenever it comes. It sets aside
what was sent after its next fault until it has got there itself.

**What else was tried or thought.** Keeping the time of sending in the event queue would have served both engines with one rule, but every
message of every run would have paid for it.

**Cost.** One more comparison for each message that a node's process takes in.

**Test.** `test_cuts_that_are_shorter_than_the_delay_take_what_is_in_flight` in `tests/cluster/test_overlapping_faults.py`.
