# A thousand early pairs overflowed the stack

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. The receiver died of `RecursionError`.

**Cause.** Every half went to NetQASM's list of pending answers, which it empties by recursion.

**Fix.** Halves wait in a queue for each socket, and one is handed over only when a call can take it. The first test passed on the old code, because the receiver must wait for another pair while the early ones lie there.

**Test.** `test_many_pairs_may_come_before_they_are_asked_for`, in `tests/client`.
