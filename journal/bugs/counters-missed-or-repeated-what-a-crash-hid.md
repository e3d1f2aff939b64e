# Counters missed or repeated what a crash had hidden

**Found by** outside checks of the operator's tools and of the clients.

**How it showed.** Through six crashes, Prometheus counted 1,493 of 1,515 outside requests. Three crashes of an idle site took 15 void pairs to 60.
In a folder of 0.5.0, a wipe added 5,000 old pairs in one scrape.

**Cause.** The counters outlast a site's process, and its next one goes through each ledger's past. That counted every void pair again, and no outcome, not even those that nobody had been told.
Pairs catch up from the ledgers' totals, and a summary of 0.5.0 has no total of a site's own pairs, so the first whole replay found them as news.

**Fix.** Nothing is counted while the gateway retells a ledger. The gateway notes the last outside request whose end was counted, for each peer, and afterwards counts those that followed it.
A site's own pairs catch up by no more than the ledgers' positions have grown, which every release has kept.

Totals of outcomes in each summary would have needed a new format, and would count a built-in client's request twice, since that asks again.

**Cost.** One write of eight bytes, with no sync, for each outside request that ends at the site that made it. A kill between that write and the end of the turn still loses that turn's counts,
and a void pair that was first heard of in a replay is not counted.

**Tests.** `test_outside_outcomes_and_voids_count_once_though_their_site_crashes`, `test_pairs_that_an_old_summary_left_out_are_not_new_when_a_wipe_finds_them`.
