# A client that was suspended while it dialled gave up as it woke

**Found by** an outside check of the clients. 0.2.0 did not have it.

**How it showed.** A site was killed, its client was stopped with Ctrl-Z for a minute, and the site came back. The client then raised `ConnectionError` without one more try.

**Cause.** The dialler counted the time for which its own program was away. The check for a silent site already left that out.

**Fix.** No turn of the dialler's loop counts for more than two seconds, which is twice its longest wait.

**Cost.** None.

**Test.** `test_a_program_that_is_suspended_while_it_dials_tries_again` in `tests/client/test_staying_with_a_run.py`.
