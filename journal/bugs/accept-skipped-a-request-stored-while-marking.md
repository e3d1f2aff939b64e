# `accept` skipped a request that was stored while two sites reconciled

**Found by** a tester of the fix that let `accept` go on without a peer that died while the two reconciled. That fix had caused it.

**How it showed.** A wiped site stored a peer's request in the last round trip of fetching their ledger, and the peer was then cut off. `accept` gave a later request of a third site.

**Cause.** The site remembered that the peer was unused, though its copy of the peer's stream can still grow in that stage.

**Fix.** It remembers how far it has looked, and reads on from there.

**Cost.** None.

**Test.** `tests/gateway/test_unused_peers.py`. Its first times, 25 ms apart, all missed the window and passed on the faulty code.
