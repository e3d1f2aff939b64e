# The far site called an accepted request unknown

**Found by.** An outside check of clients' records, with no fault.

**How it showed.** After `submit` had returned, the far site refused one `cancel` or `ask` in ten as `unknown_request`, and the request was then delivered.

**Cause.** An entry leaves while its author still writes it. The far site acknowledged it once it had it on disk, but told its own clients only when word of the author's write had come.
So the author could be the first to tell. For the same reason, `accept` could pass a request over for a later one, and the follower could call a request open that the sequencer had called ended.

**Fix.** A site acknowledges an outside request, or a verdict on one, only after that word. A pair's opening also tells a client of its request, so `ask` and `cancel` besides wait
for a request that has come and is not told yet.

**Cost.** An answer that was premature now waits for the word's crossing and the acknowledgement's. In a partition, a command about a request that is only half agreed waits until it heals.
Built-in clients' entries are acknowledged as before.

**Test.** `tests/gateway/test_far_site.py`. Its first form passed without the fix, because its requests took circuits, and those never leave early.
