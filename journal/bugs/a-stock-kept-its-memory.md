# A stock kept a memory for ever, and requests expired on an idle network

**Found by** the explorer, in cases 7016191, 7046542, 7053073, 7062248, 7085535 and 7090244.

**How it showed.** A circuit over links with a stock gave no pair until its deadline. The same cases passed without the stock.

**Cause.** A relay gave its stock's memory to the circuit, while the neighbour's stock had stopped trying. A try that gets no herald is given up at the next tick,
and its memory was loaded again in that instant, before the side looked at its quota. On a link whose tries all work, that never ended.

**Fix.** A link's own tries keep to their quota as they load.

**What was not kept.** A circuit's side can overrun its quota in the same way, but only until the circuit ends. The same rule for circuits left `crowd300`'s rates as they were,
but starved 10 and 11 clients in two of twelve crowded runs, where none had starved more than three. We did not find why, and circuits are as before.

**Cost.** None was measured.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`.
