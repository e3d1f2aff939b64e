# A use that had lost its qubit was then called `used`

**Found by** an outside check of the clients, as a lead.

**How it showed.** A `take`, `measure` or `teleport` was refused as `qubit_lost`. A program that had missed that answer repeated the call, and was told `used`, as if there had been a result.

**Cause.** The pair counted as used before the qubit server had answered.

**Fix.** The site remembers that refusal, and repeats it. It costs nothing.

**Test.** `test_a_use_that_has_lost_its_qubit_is_told_so_each_time`.
