# A killed audit left its scratch for good

**Found by** an outside check of the system's limits.

**How it showed.** `sim` got SIGTERM in its last audit. `--resume` then failed with "the disk is full" at every try, since a hidden folder as large as the traces was left.

**Cause.** Each audit made a scratch folder with a new name, and only `run` removed old ones.

**Fix.** Every audit holds a lock on `run.json` for as long as it has scratch. So whoever can take that lock alone knows that any scratch is dead, and each audit and round first tries to.
A lock in each scratch folder would have had a moment between making the folder and locking it.

**Test.** `tests/audit/test_killed_audits.py`.

**What failed.** Our first form also removed the scratch of an audit on many machines, unless the folder's lock showed an engine. An heir's folder has no such lock, so one phase deleted the rows of the one before, and the tests of earlier releases' clusters saw false violations.
Those folders are now left to the engine, which clears them at its next attempt or when it goes back to a checkpoint.
