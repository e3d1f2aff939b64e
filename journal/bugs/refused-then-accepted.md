# A refused key was accepted later

**Found by** an outside check of the clients. A client gave up a connection through a stalled machine, sent its key again
directly, and was refused. The first submit then arrived and was accepted.

**Cause.** Nothing ordered a client's connections. The same could happen on one machine, to a submit behind many other commands,
and to a cancel.

**Fix.** A site notes for each connection the keys that later connections of its application have named. Before a submit or a
cancel of such a key takes effect, it looks whether the client has hung up. For a forwarded connection it cannot know, so it
closes it, and a client that is still there sends the command again. A tunnel passes on no command before the welcome, nor any if
the client has left by then, so the site sees connections in the order in which they were made. The outside check has its strict
rule back.

**Cost.** If two programs share an application and a key, the one with the older, forwarded connection is disconnected once.

**Test.** `tests/gateway/test_connection_order.py` and `tests/client/test_forwarding.py`.

**Rejected.** A client's identity in `hello` would have left existing programs unprotected. Refusing the late submit too would not
stop a second copy behind it. Looking for the hang-up in the tunnel alone misses a command that is already on the wire.
