# A `send` that had timed out was lost with its machine, or with its program

**Found by** an outside check of the clients, which killed a machine 0.1 s after a timeout. The reader got the next message, and no notice.

**Cause.** After a timeout the client says `doubt`, and repeats that until it is answered. The site answered at once, before its note of the message was durable.

**Fix.** The answer waits for the note, as that of a `send` does. That also holds where the site had refused the message, and while its disk takes no writes.

The manual had also called it a limit that a program may end before its `send` has reached the site. Now the Python client waits up to 10 wall seconds, as it closes, until its sends and doubts are answered, and otherwise logs a warning.
A site also honours a `doubt` among the lines that a broken connection has left.

**What stays.** A program that is killed, or whose site stays away, can still leave a message that no site has seen. We considered telling the readers whenever a sender leaves without a goodbye.
That fails in the very case at hand: a site that was down knows neither the sender nor its peer. Elsewhere it would give `message_lost` to all readers of any program that is killed. It was not built.

**Tests.** `tests/gateway/test_repeated_messages.py`, and two in `tests/client/test_unheeded_sends.py`.
