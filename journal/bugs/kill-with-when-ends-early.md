# A kill with `when` sometimes lasted one microsecond

**Found by** an outside check of runs' results. It was about one in ten, with a `for_ms` shorter than a link's delay.

**Cause.** At such a death the host lowers the limit, but other nodes may have gone on. Their progress counted as time that had
been reached, so the fault's end was due at once, and was stamped with the lowered limit.

**Fix.** The time that has been reached never lies beyond the limit.

**Cost.** None.

**Test.** `test_a_kill_that_waits_for_its_moment_lasts_its_whole_time` in `tests/cluster/test_fault_commands.py`.
