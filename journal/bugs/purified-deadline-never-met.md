# A circuit accepted deadlines that it could not meet

**Found by** a developer, who asked drawn networks for a deadline just above the least that a refusal names.

**How it showed.** Every try and swap worked, yet 11 of 47 purified routes delivered none of 40 requests at 1.1 times that time. One delivered none at 1.7 times it.
A route that did not purify missed one request in 20, also at 2.5 times that time.

**Cause.** The least time assumed that a link refills all its node's memories at every tick. But a half that waits for a step or a swap keeps its memory, and a scheme has only some of the node's.

The lone miss had another cause. The sequencer holds a circuit back so that its first herald comes just after the peer has acknowledged the request. It left one microsecond for that, and forgot that the
relay sends the herald by its own clock. The start is rounded up to a slot, which mostly hid it. When it did not, the herald came first, and its halves were discarded.

**Fix.** The least time follows each link pair and each memory, with the memories that the circuit will have. The search for the quickest scheme ranks its sizes by that time. The sequencer allows for both clocks.

**Cost.** The least time rose on 36 of 500 drawn networks, by up to 79%. The earlier code delivered none of 100 requests just below the new time on any of them, so no deadline that was met is refused.

**What went wrong on the way.** Luck with the clocks at first let one memory be loaded twice at one tick.

**What was left.** A deadline that needed luck with the jitter, the clocks or the steps was still accepted, and mostly expired. Such a deadline is now [held against the usual time](../admitting-by-the-usual-time.md).

**Test.** The two tests of deadlines that a circuit accepts, in `tests/planning/test_accepted_requests.py`. The first asks for 20 of 20 again.
