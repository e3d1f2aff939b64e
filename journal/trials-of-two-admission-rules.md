# Trials of two rules of admission

A developer tried one change for each of two open bugs. Each cured its expected failure. Neither was kept, because the checks of their other effects were not finished.
The published values and `sim continental` were not checked with either.

**[A tight deadline after an expiry](../tests/faults/test_idle_route.py).** `Admission._trial_from` ignored a pause of up to one expiry's length, unless the latest check had found the route busy.
All four cases of the tight deadline then passed. So did the rest of `test_idle_route.py`, the test of tenfold overload on `crowd300`, and `test_admission.py`.
On a crowded route the change would let one more request in to expire. That cost was not measured.

**[A light crowd of larger requests](bugs/a-light-crowd-on-chains.md).** A request for up to eight pairs counted as light, and took as many of the crowd's places as it had pairs.
In `test_and_if_it_asks_for_several_pairs_at_a_time` nobody then starved, and each row was within 35% of its share. In the three files of tests of priorities, 80 passed, and the one expected failure stayed.
Only a crowd that asks for two pairs at a time was tried, on one seed.
