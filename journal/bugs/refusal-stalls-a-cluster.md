# A refusal for fidelity stalled a live cluster

**Found by** an outside check of the planner's last fixes.

**How it showed.** One outside request with too high a `min_fidelity` stopped every site of a 4 by 4 grid for 14 to 21 wall seconds. A `run` with 24 such rows had not ended after 280.

**Cause.** Before a refusal the planner rehearsed every unbeaten scheme on every route, with no limit and within the site's turn. It did so for two grades and three holds, and again for each fidelity.

**Fix.** The search takes the most promising schemes first, looks at eight pairs of each before it plays 64, and ends after half a million events. Its order does not depend on the fidelity, so
rehearsals are shared. They count against the budget even when they are remembered, which keeps the answer independent of earlier requests. The easiest grade and hold answer for the others. If no
scheme could work even without a wait, nothing is rehearsed until somebody reads the refusal's figure. The same three requests now stop the cluster for 0.7 s at most, and the `run` takes 7 s.

A search that has ended is no proof, and neither was the unlimited one, since rehearsals are drawn. Wherever a scheme could work without waits, the refusal says so.

**Cost.** Of 452 drawn networks, 31 used up the budget of a first version. It named a figure that lacked up to 15% more of 1 than a search without a limit, and over 2% more on four of them.

**Test.** `tests/planning/test_final_refusals.py` counts the events.

**What went wrong on the way.** We first left out the shorter cut-offs unless some pair was good enough without them. A cut-off also keeps segments from piling up, and one network lost two fifths. That rule now only sets the order.
