# A cancel overtook its own submit

**Found by** an outside check of the core, under random load with plain kills.

**How it showed.** Just after a site had restarted, a `cancel` was refused for good as `unknown_request`. The `submit` that had been sent before it was then accepted and delivered.

**Cause.** Commands are held while a ledger is reconciled. The first look at the ledger afterwards puts them back in the queue. If a new command made that look, it
was carried out ahead of them.

**Fix.** A command is held too while any earlier one for that peer is.

**Cost.** None.

**Test.** The last in `tests/gateway/test_cancelling.py`.
