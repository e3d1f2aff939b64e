# A machine that hurried could jump to the scenario's next far event

**Found by.** An outside check of the core.

**How it showed.** After a takeover an idle machine stood at 11.6 simulated days, and the next host to start took the others
there. A request with a day left expired 43 wall seconds after the fault.

**Cause.** A machine that others wait for runs with no pace. An idle one then raises its limit to its next event in one step, and
nothing tied that step to the time that it was hurrying to. This is the jump that `bug-takeover-skips-time.md` could not
reproduce.

**Fix.** A hurry stops one base timeout after its goal.

**What else was tried or thought.** Three versions of the test passed without the fix. They had a far fault as the next event, at
three speeds, and why that does not jump on this network was not found out. With the window's end as the far event, the test fails
as the find does. The finder's script with a far fault passes with the fix.

**Cost.** None.

**Test.** `test_an_idle_machine_that_hurries_after_a_takeover_does_not_go_on_to_a_far_event` in `tests/cluster/test_same_pace.py`.
