# A pair that had opened at its follower alone got no verdict

**Found by** an outside check, once in 25 runs. One of three machines was paused, and the other two were killed ten seconds later.

**Cause.** It is a limit of the protocol, and the manual had worded it too narrowly. A takeover restarts every node, so pausing a machine for ten seconds crashes both ends. The follower's report of the opening
was not on its disk yet, and the sequencer's lease was only in memory. Neither then knew of the pair.

**How we knew.** Under `sim` with real gateways, we struck the two sites 0.5 to 8 ms before and 0.01 to 8 ms after an opening, in 30 ways for each row.

| Faults | Pairs that opened at the follower alone | With no verdict |
|---|---|---|
| The sequencer is paused, and the follower killed | 119 | 0 |
| The sequencer is killed, and the follower paused | 434 | 0 |
| The sequencer is paused and later killed, and the follower killed | 119 | 72 |

**Why it stays.** One end would have to write each pair to its disk before it opened, which takes a sync out of every lease. No promise needs that: a pair that is not delivered when its request
ends is void, and the Python client says so. The manual now names this case.
