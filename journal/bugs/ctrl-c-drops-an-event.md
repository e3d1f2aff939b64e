# Ctrl-C in a blocking call dropped an event

**Found by.** An outside check of the clients.

**How it showed.** After 10 interrupts of `follow`, a program had 2,990 of 3,000 delivered pairs, so its list was shifted against
the far site's.

**Cause.** The loop's thread had already taken the event from the inbox when the program's thread was interrupted. Cancelling a
finished call does nothing.

**Fix.** An interrupted call is abandoned on the loop's thread: it is cancelled or, if it has ended, its event goes back to the
front of the inbox. `accept` does the same.

**What else was tried or thought.** A `concurrent.futures.Future` was kept at first. Ctrl-C can strike between its taking its lock
and the `with` block, which would leave the loop's thread waiting for ever. A `SimpleQueue` has no such gap. The check of
the fix still lost 5 events in 6,000 interrupts: Python 3.11 looks for signals where a `while` jumps back, which lay between the call and the
`yield`. The loop now has no jump there.

**Cost.** None was measured.

**Test.** `tests/client/test_interrupted_calls.py` sends the signal just as an event leaves the inbox.
