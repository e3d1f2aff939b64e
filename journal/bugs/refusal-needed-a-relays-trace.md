# A refusal turned into an open request when a relay's trace was lost

**Found by** CI, in the test that deletes each file of a live cluster's folder. It needs a submission that a kill cuts off, which few runs have.

**How it showed.** Without `engine.json` or a relay's trace, `refused` was 0 for 1 and `unsettled` 1 for 0, with no mark.

**Cause.** The audit looked for submissions that had ended with their site only in ledgers that were known to have drained. Those files show that.

**Fix.** The site's own trace decides whether a submission ended with it. Only the verdict that one was dropped still needs the drain.

**Cost.** None.

**Test.** `test_its_sites_own_records_show_that`.
