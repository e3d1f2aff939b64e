# The edge of what purification reaches moved the wrong way

**Found by** a developer, who compared the figures in refusals on drawn networks.

**How it showed.** A request for the very fidelity that a refusal had named was refused on 9 of 126 networks, and on another it got no pair. A later fade raised the infidelity that could be had by up to 37%.

**Cause.** Which schemes were rehearsed depended on the fidelity that was asked for. Memories that fade soon made the sequencer lease early, which spares a pair a crossing, and they discarded old segments sooner than the shortest
cut-off did. The bound for a scheme without waits also overcharged lopsided links, so it left out schemes that work.

**Fix.** The rehearsals come in one order for all fidelities. A circuit's table can tell the sequencer to lease early, cut-offs go down to a third of a scheme's latency, and a scheme counts if over a quarter of its pairs are
good. On 135 drawn networks the named figure was then delivered every time.

**Cost.** A circuit's table is one byte longer. A request at the edge gets few pairs, since the ends drop up to three of four.

**Test.** `tests/planning/test_final_refusals.py`.

**What is left.** More memories or a later fade still raised the infidelity by over 1% in 13 of 384 cases, by 7% in one and by 21% in another. There one relay's early fade picks out good pairs better than a cut-off for the whole
route can. That was [fixed later](../imitating-worse-memories.md). In 700 other networks, improved in five ways each, one purified deadline was refused after a later fade. Finer steps between cut-offs made things worse, because they use up the budget.
