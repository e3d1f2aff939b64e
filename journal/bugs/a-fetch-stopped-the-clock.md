# Fetching one site's file stopped every machine's time

**Cause.** A shard fetched a lost or damaged file from its holders in its main loop, which also advances time. Its neighbours wait for that, so one large ledger or slow holder silenced the whole cluster.

**Fix.** A thread fetches into a draft, and the main loop puts that in place. Only the site waits, as after a crash.

Running the whole mending in a thread looked simpler, but it holds the write log's lock, and the other sites would have stalled once the log was full.
The log also cannot free a lap with writes that no file can take. So the site's writes are cut from it when the fetch begins, if the holders' copies are whole.

**What is left.** The main loop still checks the file, before the fetch and after it, which takes as long as [on one machine](mending-stops-time.md) each time.

**Test.** `test_the_other_sites_go_on_while_a_shard_fetches_a_lost_file` in `tests/cluster/test_lost_copies.py`. It replaces one which only showed that such a shard was not taken for stuck.
