# A spare with a full disk inherits nodes that it cannot start

**Found by.** An outside check of [the fix that keeps such a spare voting](a-full-spare-outlived-down.md).

**How it showed.** On five machines, a lost machine's nodes all went to the spare, and stayed down until its disk had room. No
second takeover came.

**Cause.** Every voter may be an heir, whatever its disk's state, and a spare is preferred. While a full spare fell silent, that
was hidden.

**Fix.** None has been tried. Leaving ailing voters out of the heirs, where another is left, may do.

**Test.** The first in `tests/cluster/test_limits_of_spares.py`, which is expected to fail.
