# In a drain, a slow heir took an empty folder for a shard's traces

**Found by.** An outside check of joins and drains.

**How it showed.** After two drains, with the drained folders deleted, `down` gave status 1 and parts of the run were unchecked. No folder had those traces any more.

**Cause.** The map can name one heir as the next keeper and later another, so both fetch. Once the quicker was the keeper, the leaver looked for its own shard under `kept/`, and sent the slower heir no files.
That heir remembered only that it had fetched the shard. When the true keeper left, it said at once that it had the traces.

**Fix.** A host answers from wherever the traces lie on its disk, whoever the map names. An heir remembers from which keeper it has fetched them, and only the present keeper's count. It fetches into a draft, so that a second fetch that is cut short does not harm the first.

**Cost.** The slower heir fetches the traces again if it later becomes their keeper.

**Test.** `tests/cluster/test_handing_over_traces.py`. The outside script depends on timing, and passed on the old code in our one try on busy cores.
