# A site overfilled its own buffer, and dropped messages and qubits with the connection

**Found by** an outside check of the clients. An array of 200 `receive`s lost 49 messages with no notice. Forty `peek_state`s at once cost a prompt reader all its qubits.

**Cause.** A turn carried out 256 commands whether or not the wire took their answers, and a connection closes at 1 MiB of output. Each `receive` also confirmed the message before it, though that was still in the site's buffer.

**Fix.** A command waits until its connection has room. So does a `receive` that was waiting when its message came, which the check had not tried.
A `receive` that was sent before the last answer cannot vouch for that answer. If such a reader vanishes without `withdraw`, the next one gets `message_lost`.
We first meant to keep those messages until they were truly confirmed. But they count as unread, so a reader that asks for over 4 MiB at once would have waited for ever.

Each `receive` also went through all that were waiting, and each closed connection through all streams. Both are now looked up.

**Cost.** A bare reader that asks for several messages at once, and leaves without `withdraw`, gives its successor a needless notice.

**Tests.** `tests/gateway/test_room_for_answers.py`.
