# A takeover silences every site

**Found by** our own measurement of a takeover, which is in [the manual](../docs/machines.md).

**How it showed.** Sites on healthy machines answered nobody for several wall seconds.

**Cause.** Every host ends its nodes and starts again with the new placement. That is also what fences the lost machine.

**Fix.** None was tried. The bug is open.

**Test.** `test_a_survivors_site_answers_while_the_hosts_take_over` in `tests/cluster/test_surviving_a_takeover.py` is expected to fail. It holds the hosts
just before they start again, and asks a site whose machine was not lost.
