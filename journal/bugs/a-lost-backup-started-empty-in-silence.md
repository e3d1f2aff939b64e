# A restored backup that was lost started empty in silence

**Found by.** An outside check of the operator's tools.

**How it showed.** A backup was restored on the first of three machines. That machine lost its disk before the others had fetched their ledgers. The cluster served with empty ledgers, and nothing said so.

**Cause.** An heir that found no copy called a ledger lost only if its shard had once had a list of holders. A backup's shard has served without one.

**Fix.** It is also lost if the shard, or one before it, has ever served. That costs nothing.

**Test.** `test_an_heir_says_so_if_a_restored_backup_was_lost_before_it_had_copies`.
