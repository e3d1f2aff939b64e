# A cursor from another history skipped deliveries

**Found by** an outside check of the clients. Once a new run's history was as long as the cursor, nothing refused it. With both
disks lost, a client with no verdict yet waited for ever.

**Cause.** A cursor is a count, and was compared only with the history's length.

**Fix.** The welcome names the run, and `hello` may name the pair or request of each cursor's event, which the site checks. The
Python client's cursors are integers that carry both. It also raises `history_lost` if a new connection's history lacks one of its
unfinished requests.

**Cost.** A program that keeps only the number is still unprotected. Cursors count from 1 in every run, so the site has nothing to
tell them apart by. Starting each run at another number would break every program that counts on that.

**Test.** `tests/client/test_staying_with_a_run.py` and `tests/gateway/test_history.py`.
