# The planner's answers depended on earlier questions

**Found by** an outside comparison of `sim --jobs 1`, `sim --jobs 2` and `run`, which gave 7,132 and 7,062 pairs for one seed. Another scenario gave 14,148 and 13,574.

**Cause.** Sites in one process share a planner, and some of its caches could be seen from outside. We read every cache under `planning/` and every identity test of a planner. The first two below were the ones that had shown.

| What was shared | How it could be seen | Now |
|---|---|---|
| A `Choice`'s routes | A rehearsal for batches changed the figures by which circuits were ruled out for single pairs. | Each of the two kinds has its own routes. |
| The fewest pairs for circuits | It rose as demands lost. A site that saw it risen skipped its count of the recent peak. | It is fixed when the offer is made. The `Choice` alone remembers what lost. |
| A route's plans | A relay that asked in vain for pooling changed them for everybody, and for the site's next incarnation. | Such a route has a twin, and only the site that was asked uses it. |
| The planners for slower links | Other sites can empty that cache, so the same delays gave a new object, which a site took for new delays. | Sites compare the delays and stages. |
| Rehearsals and searches for purification | Their keys left out a circuit's breadth, and the hops of the sites' messages. | The keys have them. |

**Cost.** Two sites with both single pairs and batches rehearse their route twice. A request whose demand has already lost asks the planner again, which is a few look-ups.
`continental` delivers the same 90,228 pairs in 3 s, in no more CPU time.

**Test.** `tests/planning/test_shuffled_questions.py` asks drawn networks the same questions in three orders. Before the fix, 17 of its 22 cases failed.
The same comparison on about 260 of the explorer's networks, with slower links and refusals' notes too, then found no difference.
