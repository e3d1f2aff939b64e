# `buy` recommended 1,024 memories at every node

**Found by** an outside check of the figures, in 1 of 20 drawn scenarios. It bought 5,110 memories where 150 added evenly met the same check, and claimed a margin, though it had seen that purchase miss.

**Cause.** The goal lay so near the least possible wait that one of the search's seeds missed it with any purchase. The search then fell back on a level that passed with the scenario's own seed,
and the first of the levels is the largest. It went on to narrow and trim by the seeds that nothing satisfies, so it never took a memory back. The margin looked only at further seeds.

**Fix.** In that case the search judges by the scenario's own seed, and a purchase has a margin only if it also meets the wait on the search's seeds. The case now buys 27 memories, and says that it has no margin.

**Cost.** In that case the search runs the whole scenario, where it might have run a shortened one.

**What we left.** The margin's steps double and are not narrowed afterwards, so one purchase went from 12 to 138 memories. Each step costs up to 20 whole runs, and the manual gives the rule.

**Test.** `test_a_seed_that_no_purchase_satisfies_does_not_buy_every_memory` in `tests/workflow/test_buy.py`.
