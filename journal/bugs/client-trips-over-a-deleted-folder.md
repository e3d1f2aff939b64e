# A client failed for good if its folder was deleted just as it looked there

**Found by.** The project's own test of a folder that gets a new run, which failed once.

**How it showed.** Every later call raised `FileNotFoundError`, where `history_lost` was due.

**Cause.** `Path.glob` checks that a folder is there and then reads it, and lets an error between the two through.

**Fix.** The client uses `glob.glob`, which finds nothing then.

**Cost.** None.

**Test.** `test_a_folder_that_is_deleted_while_a_client_looks_through_it_has_no_addresses` in
`tests/client/test_staying_with_a_run.py`.
