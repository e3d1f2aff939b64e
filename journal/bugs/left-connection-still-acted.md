# A connection that its client had left still acted

**Found by.** An outside check of the clients.

**How it showed.** A `send` waited in a paused host's proxy, was refused as `disconnected`, and then arrived after later messages. A stale use could have used up a pair in the same way.

**Cause.** The site guarded `submit`, `cancel` and `receive` one by one, and nothing else. A `send` had no number, so the client could not repeat it.

**Fix.** A client has a name, and its first command on a connection closes its earlier ones. It numbers its messages and repeats the unanswered ones, and the site gives a repeat the first outcome.
The Python client names itself in its first `ping`, and only to a site that says `knows_clients`, so it still works with earlier releases.
An outside check of records showed the same for clients with no name. So once a later connection has begun to send, an older one's next message goes only if no close follows it.

**Cost.** A site remembers the latest 16,384 clients of each team. Two connections of one application can no longer share a `client` name. That check holds a forwarded connection's message back for half a wall second, once, and misses a close that lags more.

**Test.** `tests/gateway/test_connection_order.py` and `tests/gateway/test_python_programs.py`.
