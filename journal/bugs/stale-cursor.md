# A cursor from another history skipped deliveries

**Found by** an outside check of the clients. Once a new run's history was as long as the cursor, nothing refused it. With both
disks lost, a client with no verdict yet waited for ever.

**Cause.** A cursor is a count, and was compared only with the history's length.

**Fix.** The welcome names the run, and `hello` may name the pair or request of each cursor's event, which the site checks. The
Python client's cursors are integers that carry both. It also raises `history_lost` if a new connection's history lacks one of its
unfinished requests.

**Cost.** A program that keeps only the number is still unprotected. Cursors count from 1 in every run, so the site has nothing to
tell them apart by. Starting each run at another number would break every program that counts on that.

**No fix is possible** for such a program. Take two histories that each have a second event. A program that has heard two events of the present one, perhaps at the other site, must
be served when it sends `"after":{"east":2}`. A program that has heard two of the lost one sends the very same bytes, with the token that it has just read. We weighed three ways out:

- To refuse a cursor without `last` breaks every program that follows the released protocol.
- To count on from the lost history needs a record of it, and both disks are gone. A new run has no record of an old one at all.
- To refuse a cursor that no program has been sent yet fails as soon as any program has heard the new history, as the one at the far site has.

**Test.** `tests/client/test_staying_with_a_run.py` and `tests/gateway/test_history.py`.
