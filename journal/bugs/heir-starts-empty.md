# An heir started with empty ledgers

**Found by** an outside check of several machines. Only one folder was empty at a time.

**Cause.** Until an heir has started, the only copy of what it inherits was the old mirror. An empty host in the lost machine's
place counted as running without it, so the mirror's holder could be replaced next.

**Fix.** That host copies the ledgers from the holder before it runs. It keeps both copies whole until each heir has a mirror.

**Cost.** It waits for the holder in that case. The loss of both copies at once has [its own entry](both-copies-lost-in-silence.md).

**Test.** The last in `tests/cluster/test_surviving_a_takeover.py`, and `takeover.pml` with `-DAGAIN`.
