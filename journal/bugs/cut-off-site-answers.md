# A cut-off site answered after its heir

**Found by** an outside check of the clients. It refused keys for some seconds after the heir had accepted them.

**Cause.** The right to serve was asked before commands were read. Answers that had waited, and events, were sent from the site's
own timers.

**Fix.** The one place that writes to a client's socket asks for the right. Output waits until the right is back.

**Cost.** Output that is held back counts towards a connection's 1 MiB, so a busy client may have to resume.

**Test.** `tests/client/test_answers_in_time.py`.
