# One end heard that a lease was over, and the other then used the pair

**Found by** an outside check of the clients. It needed no fault, and showed on about every other start of three hosts.

**Cause.** One machine may lead another by the delay between them. A site waited for the other end only around the time when a
machine was left behind, and otherwise refused by its own clock. A starting host also told the others that it had reached the end
of time, which they believed until its next heartbeat.

**Fix.** Every such refusal waits until the other end's machine has passed the lease's end, or has no grant left. The special case
is gone. A starting host reports its origin. The outside check has its strict rule back.

**Cost.** Across machines a refusal waits for the lead and a heartbeat. A blocking program would then be late for every later pair
too, which is why this was once left unfixed. So time stands still at the end of that application's other leases while it waits,
for half a wall second each at most.

**Test.** `tests/client/test_answers_in_time.py` holds one machine's time just before the lease's end, and lets the other pass it.
