# Ctrl-C wrote a piece of a trace twice

**Found by** an outside check of runs and figures. The audit reported hundreds of violations.

**Cause.** The interrupt came between a write and the emptying of its buffer. A ledger's lots had the same gap.

**Fix.** Both write at a place that they noted beforehand, so a repeat is harmless. A first Ctrl-C also waits for the end of the step.

**Test.** `test_interrupted_writes.py`.
