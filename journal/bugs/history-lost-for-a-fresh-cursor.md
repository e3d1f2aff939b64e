# A site refused a cursor that the other had just given out

**Found by** an outside check of the clients. It said `history_lost` though nothing was lost.

**Cause.** The follower tells a verdict once it has stored it, and the sequencer only after the acknowledgement. Any cursor beyond
what a site had told counted as lost.

**Fix.** A cursor that the verdicts which the site has written could still reach makes the connection wait, with its commands
about that peer. One beyond those is refused at once.

**Cost.** Under a partition such a connection waits for the heal.

**Test.** `tests/gateway/test_history.py`.
