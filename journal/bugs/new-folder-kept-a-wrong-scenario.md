# A host that was turned away for its scenario then refused the right one

**Found by** an outside check of the operator's tools.

**How it showed.** A replaced machine was given `host --up` with no scenario, as the others had been. It made a folder of the demo and was turned
away. With the right scenario it then said that its folder was used for another.

**Cause.** A folder was bound to its scenario from the moment at which its host listened, even if that host never met another.

**Fix.** Such a folder takes the scenario of the next command. The manual says that an empty folder needs the scenario.

**Cost.** None. `test_a_host_that_dies_while_it_waits_for_the_others_can_be_started_again` demanded the refusal, and now demands that the host waits
for the others. A folder in which nodes have run is still refused, as `tests/cluster/test_live.py` checks.

**What the fix broke.** It wrote `scenario.json` in place, since that file bears the folder's lock. A write that was cut short then left a folder that no command could read. The file is now
replaced whole, and the host locks the new one before it lets go of the old. A second host that comes between the two wins or loses that lock as usual, and one that gets a replaced file's lock gives up.

**Test.** `tests/cluster/test_cut_short_scenario.py`, and `test_a_new_host_that_was_turned_away_can_be_given_the_right_scenario` in `tests/cluster/test_starting_again.py`.
