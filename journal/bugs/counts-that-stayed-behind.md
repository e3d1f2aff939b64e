# Counts that stayed behind

`swapchain status` said "Delivered 0" after a drain or a restore. Each shard added up what its own processes had announced, so a site that moved left its count behind.
The same happened at every takeover, and after `down` and `up`. A test even added two such figures to compare them with the audit's.

Only a site's ledgers go with it everywhere, and they hold every delivery. So each summary of a ledger now says how many of the site's own requests were delivered, and the replay adds the rest.
The figure is then the audit's, also after a wipe. Until a peer answers, that ledger counts only as far as its latest summary. A summary of an earlier release has no count, so counting begins there.

We weighed sending the counters to the holders and putting them into backups. That is three more ways to carry them, and each is a little behind the ledger.

The other figures needed no change. The rate and the share of late messages are ratios within one shard's life, and the live page leaves out a step in which a site's counter fell.
The Prometheus counters still start again, on purpose. One that fell to 0 and then jumped back, as its ledgers were replayed, would show the whole run as one burst in `rate`.
The total is a gauge beside them.
