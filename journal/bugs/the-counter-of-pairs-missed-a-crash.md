# The counter of pairs missed those of a crash

**Found by** our own test, which was expected to fail.

**Cause.** A site counted a pair when it told its applications. Pairs that were agreed around its crash are replayed in silence.

**Fix.** A ledger's summary counts the pairs of the site's own requests. The shared counters outlast the site's process, and remember how many of the ledgers' pairs they have accounted for. After a replay they add the difference.
New counters, as after a move, first wait until every ledger has been replayed once, and take what they find as their start.

**Other options.** The ledger's position has a count already, but of both sites' requests, and the metric is by the site that asked. A counter of the whole run would fall a little at each move, to what the summaries have, and Prometheus would take all of it for new pairs.

**Cost.** One addition for each pair.

**Tests.** `tests/gateway/test_tallies.py`.
