# A circuit's diagram left out the confirm that was lost

**Found by** a review of changed tests. One had been set to `leased` pairs when falling back was removed, and failed with its old settings.

**How it showed.** The text blamed a confirm that did not arrive, and the diagram had no such message.

**Cause.** The diagram drew a circuit's confirm only if it had arrived, since an end may have no time to send one.

**Fix.** An end that opened the pair did send one, so that is drawn.

**Cost.** None.

**Test.** `test_a_circuits_one_sided_pair_shows_the_message_that_went_missing` in `tests/workflow/test_explain.py`, now under both grades.
