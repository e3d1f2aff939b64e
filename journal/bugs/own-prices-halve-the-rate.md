# A timetable gave less than half of its estimate

**Found by** `benchmarks/plan_accuracy.py`.

**How it showed.** On three of 46 drawn routes with timetables, `plan` expected 1.9 to 2.8 times what `sim` gave.

**Cause.** The estimate was right, and with prices switched off the runs reached it. A site that had the route to itself filled its nodes, heard their prices, and planned again with fewer booked rounds. Those chains were cheaper
on paper and gave far fewer pairs, and nobody else used the memories that they spared.

**Fix.** A route set that books over three tenths of what its route can carry keeps its timetable there. It still looks for other routes.

**Cost.** Such a set no longer moves its tries away from a node that others make dear. On one of the 46 routes the new timetable had been the better one, and its rate falls. All 46 are now within 30% of their estimates.

**Test.** `tests/planning/test_estimates.py`.

**What else was thought.** We had also suspected the clock offsets, which the rehearsal lacks. All three routes had none.
