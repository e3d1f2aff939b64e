# A thread hung if its site was closed meanwhile

**Found by** an outside check of the clients. `timeout_s` did not help.

**Cause.** The blocking client stopped its event loop without finishing the calls that other threads had handed to it.

**Fix.** Closing turns new calls away with `ConnectionError`, and waits for the others.

**Cost.** None.

**Test.** `tests/client/test_staying_with_a_run.py`.
