# An urgent client's requests expire beside bulk from the far site

**Found by.** The outside check of the fixes for shares.

**How it showed.** With 30 clients of bulk from west to east, 13 to 16% of one closed-loop client's urgent pairs from east to west
expired. With the bulk from its own site, none did.

**Cause.** It is not established. The far site hears of a request only after the urgent site has booked it, and so may take its
own chains back too late.

**Fix.** None has been tried. The bug is older than the fix for two-way bulk, whose test uses a trace and does not see it.

**Test.** `test_an_urgent_client_meets_its_deadline_beside_bulk_from_the_far_site` in `tests/faults/test_priorities.py` is an
expected failure.
