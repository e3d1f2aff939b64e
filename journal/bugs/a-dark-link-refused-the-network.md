# One dark link got a network refused

**Found by** an outside check of runs and figures. The link was on no route.

**Cause.** The check of a user's model also judged the built-in ones.

**Fix.** A built-in model's state with a negative eigenvalue has no entanglement, so it counts as fully mixed, with a note. The test that demanded the refusal is replaced.

**Test.** `test_a_link_that_dark_counts_drown_gets_a_note_and_no_pair`.
