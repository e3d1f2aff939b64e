# History was sent too fast or too slowly

**Found by** an outside check of the clients. An application with about 5,000 unfinished requests was cut off at each try to
connect. A client that connected under load never caught up, and heard nothing of other peers.

**Cause.** All unfinished requests were introduced at once, which overflowed the output. Verdicts came 128 to a turn, all from the
first peer, and a busy site settles more than that between turns.

**Fix.** Introductions are paced like verdicts, peers take turns, and every 32 new events earn a connection that is behind another
turn.

**Cost.** None.

**Test.** `tests/gateway/test_history.py`.
