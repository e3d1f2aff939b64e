# The client needed Linux

**Found by** an outside check of the clients, by reading. No release had it.

**Cause.** The client's own transport watched its sockets with `select.epoll`, which macOS lacks. A team's client may run on any machine.

**Fix.** It uses the standard library's default selector. We have no such machine, so we have not seen the client run there.

**Cost.** A little Python for each batch of packets. We did not time it.

**Test.** `tests/client/test_portable.py` looks for the name in the source.
