# The Python client never dialled a silent address again

**Found by.** An outside check of the [fix for frozen sites](frozen-site.md), which dropped the packets of one connection.

**How it showed.** A forwarded client raised `ConnectionError` after a minute, while a new one was served at once.

**Cause.** After a silence the client looked for its site only at other addresses, and a try that hung kept its address for good.

**Fix.** It dials the same address too, and again at doubling intervals. If that is welcomed, the old connection has one more
second to speak, so that a site that was only paused costs no `opened`.

**Cost.** A paused site finds a few more connections when it wakes.

**Test.** `tests/client/test_dead_connections.py`.
