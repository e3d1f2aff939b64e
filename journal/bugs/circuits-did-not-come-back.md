# Circuits did not come back after a slow link had healed

**Found by** the explorer, in case 7083551.

**How it showed.** Long after every fault, a request over nine poor links got only timetables, whose chains seldom work, and expired.

**Cause.** While a link was slow no circuit fitted, so timetables took over. Circuits were planned again only when one was about to be booked, and none ever was.

**Fix.** Circuits that do not fit are planned again when they are next wanted, if the delays have changed. A chain that only stood in for them hands its pair back when it fails. That second part has no test of its own.

**Cost.** One more plan after a change of delays.

**Test.** `test_a_request_is_served_once_all_has_healed` in `tests/faults/test_explore.py`.
