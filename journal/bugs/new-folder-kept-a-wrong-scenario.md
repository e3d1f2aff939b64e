# A host that was turned away for its scenario then refused the right one

**Found by** an outside check of the operator's tools.

**How it showed.** A replaced machine was given `host --up` with no scenario, as the others had been. It made a folder of the demo and was turned
away. With the right scenario it then said that its folder was used for another.

**Cause.** A folder was bound to its scenario from the moment at which its host listened, even if that host never met another.

**Fix.** Such a folder takes the scenario of the next command. The manual says that an empty folder needs the scenario.

**Cost.** None. `test_a_host_that_dies_while_it_waits_for_the_others_can_be_started_again` demanded the refusal, and now demands that the host waits
for the others. A folder in which nodes have run is still refused, as `tests/cluster/test_live.py` checks.

**Test.** `test_a_new_host_that_was_turned_away_can_be_given_the_right_scenario` in `tests/cluster/test_starting_again.py`.
