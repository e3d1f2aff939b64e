# A verdict was told before its request

**Found by** an outside check of the clients' records, in three forms. A fourth, with a `Cancel`, was a lead, and the test below confirmed it.

**How it showed.** After a one-way cut that healed, and a later restart of the follower, a request that had ended was open there for good.
After a takeover, `ended` events were gone and a good cursor was refused. With other timing, one site skipped a `void`, so the two sites' cursors differed from then on.
The audit said that all promises had held.

**Cause.** A site acknowledges an outside request only after its author's word that it is durable, so that the author is the last to tell its clients.
But it writes verdicts and cancels without that word. If the word was lost, the author got a durable verdict on a request that had no acknowledgement.
The notifier told the verdict, and its summary then covered the verdict but not the request. Its docstring said that this could not happen, which had been true until acknowledgements began to wait.
The gateway dropped the `Void` of a request that it did not know.

**Options.**

| Option | Judgement |
|---|---|
| Hold the verdict back until the acknowledgement comes | Right, but a site that can hear would tell no outcome for as long as it cannot be heard. Not built. |
| Acknowledge without the word once an entry names the request | It leaves the rule to two places, and a cancel would still be told before its request within one call. Not built. |
| **The notifier tells the other stream up to the request first** | Chosen. A write holds all that its site has read, so a verdict on both disks shows that its request is on both. No message changes. |

**Ledgers of earlier releases.** A wrong summary cannot be recognised, because each later one inherits the open request and looks sound. The gateway's index inherits the gap too.
So each summary now says that it is `in_order`. One that does not, of a ledger that has had outside requests, fits nothing: the site replays that ledger from its start, and builds its index anew.

**Cost.** One comparison for each verdict. The first start after the upgrade replays each ledger that has had outside requests, while simulated time waits. Release 0.6.0 ignores the new field.

**Tests.** `tests/ledger/test_order.py`, and `test_an_earlier_releases_summary_that_missed_an_outside_request_is_not_believed` in `tests/ledger/test_replay.py`.
