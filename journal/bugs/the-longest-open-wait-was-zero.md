# The longest open wait was 0 while requests waited

**Found by** an outside check of the operator's tools.

**How it showed.** After a drain, the sites of a machine's second shard all gave 0. On a healthy `demo`, a third of the readings gave 0.

**Cause.** A host joined its shards' tables but for this one, and the monitor took a missing entry for 0.
A site also searched for its oldest request at most every 50 ms, and gave 0 from that one's end until the next search.

**Fix.** The table is joined, and a missing entry is an error. A search now keeps all that it finds, in order, so the next oldest is known at once.
The next search comes when those have all ended, after a ledger's replay, or after a simulated second, since a peer's older request can come late.

Two options were dropped unbuilt. Calling the figure unknown between searches would leave the greatest of 120 sites unknown nearly always.
A search at each end of the oldest request would cost a site with 5,000 requests a pass over all of them at each turn.

**Cost.** One removal from a set for each request that ends under `run` or `up`, and a pass over its peers at each turn of a site that has nothing open. `sim` never searches.
Three alternate runs of `crowd300` for 8 s on four busy cores took 7.0 to 7.5 CPU seconds before, and 6.3 to 7.2 after, which is within the noise.

**Tests.** `test_the_oldest_open_request_is_known_at_every_moment`, `test_a_machine_gives_the_open_waits_of_all_its_shards`.
