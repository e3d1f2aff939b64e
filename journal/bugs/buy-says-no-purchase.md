# `buy` said that no purchase would do, where two memories did

**Found by** an outside check of the planner.

**How it showed.** One relay of two memories, with poor swaps or with purification. Four met the wait, and the command exited with 3.

**Cause.** It took 1,024 memories at every node for the best that could be had. With them `auto` runs timetables, whose failed swaps double the p99, and the planner
[refused to purify](more-memories-refuse-purification.md).

**Fix.** If the most memories miss, it tries nine smaller levels for all nodes, for the relays and for the sites. Those that come close are also checked on the scenario's
own seed. The message says how many were tried. That is a search and no proof: a wait that only some uneven purchase meets can still be missed.

**Cost.** A wait that is out of reach takes up to 30 trials where it took two.

**Test.** `tests/workflow/test_buy.py`.

**What is left.** A purchase can miss on another seed, because the search stops at the edge, and the p99 of a few hundred requests varies. Six purchases for one small network were each run on ten
new seeds, and one of them missed on three. Searching with ten seeds in place of three took twice the runs, and bought the very same memories there. A test that is expected to fail shows it.
