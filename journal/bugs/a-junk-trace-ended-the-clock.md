# A trace full of junk moved the clock past its end

**Found by** the test suite, after [the numbers had begun to jump](../proving-a-start.md) at starts that cannot prove themselves. No release had it.

**How it showed.** A site's trace was overwritten with text. `up` started at a time of 25,000 years, and no site answered.

**Cause.** A jump takes effect after the last time in any of the folder's files. The shard's own search for that time leaves out what no clock can read, but the host's inventory did not.

**Fix.** The inventory now asks the same function.

**Test.** `test_with_any_file_spoilt_up_loses_nothing_or_names_it_and_changes_nothing` in `tests/cluster/test_starting_again.py`.
