# A site that moved with a long history silenced all others

**Found by.** An outside check of clients' records.

**How it showed.** After a takeover or a handover, every site was silent for about half a minute for each million pairs that the moved sites had ever delivered.

**Cause.** The index `traces/N.history` does not move with a site. The heir built it again in the event in which a ledger was reconciled, and simulated time waits for an event.

**Fix.** A site brings its index up to each ledger's last summary as it starts. No other shard waits for one that is starting. Only the entries since that summary, usually under 256, are left for the event.

**Cost.** The moved nodes, their relays too, stay down for as long as the building takes. Requests that need them can expire meanwhile, since time now goes on.

**Test.** `tests/gateway/test_moved_history.py` counts the verdicts that are indexed within an event.

**Not changed.** A site that restarts alone, with its index deleted or damaged, still holds time up while it builds that. Copying the index to the heir would shorten a handover, but not a takeover.
