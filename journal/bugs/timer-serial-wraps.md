# `run` and `sim` differed after 2^22 timers

**Found by** an outside check of runs' results. It took a node whose links had had faults.

**Cause.** Timers that are due together go by a serial number of 22 bits, so later ones overtook earlier ones when it wrapped.
Under `run` a node has timers for its links' faults too, so it wrapped elsewhere.

**Fix.** When the numbers run out, the waiting timers are numbered again in their order. The timer of a link's fault now also
comes before every other event of its time, as the fault does under `sim`.

**Cost.** One sort of a node's timers for each four million that it sets.

**Test.** `test_timers_keep_their_order_when_their_serial_numbers_run_out` in `tests/cluster/test_nothing_real_leaks.py`.
