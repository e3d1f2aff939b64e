# `check` took older traces for whole if `reached` came back with them

**Found by** reading the known issues. It had been filed as a limit of [the last fix](trace-did-not-show-its-shortfall.md).

**How it showed.** We stopped the demo, copied `traces/` and `reached`, ran it again, and put the copies back. `check` then reported 17,264 broken
promises and listed no gap. So it was a wrong answer, and not only a missing warning.

**Cause.** A sealed trace counted as whole if it agreed with `reached`. The audit compared a seal's time with the rest of the run only when it read several machines' folders.

**Fix.** It now does so for one folder too. After a stop, `engine.json` says when every trace must end. After a crash, no trace may be sealed before
the last write of any ledger, or before another node's restart.

**Wrong guess.** We first held every trace against the run's end. But two early releases did not record when the first of several machines stopped, and
their stored folders then got false gaps. Those are left as they were.

**Cost.** In a crashed folder, a node that a fault has held since the last `up` gets a gap that it does not need. Such a folder has gaps anyway.

**What is left.** If only relays' older traces are put into a crashed folder with `reached`, and `up` comes before any `check`, they are sealed anew and pass for whole.

**Test.** `test_check_finds_out_older_traces_that_come_back_with_their_ends`, whose six cases all failed before.
