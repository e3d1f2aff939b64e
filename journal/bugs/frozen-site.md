# The Python client never left a frozen site

**Found by** an outside check of the clients. A call had neither an answer nor an error, though the site had long moved.

**Cause.** An open connection was read with no limit.

**Fix.** The client pings each second. After five seconds of silence it looks for the site elsewhere, and keeps the old connection
until another is welcomed, so that a pause loses no `opened`. After `reconnect_s` it raises `ConnectionError`.

**Cost.** A site that is paused for longer than `reconnect_s` now ends its clients, as the manual always said.

**Test.** `tests/client/test_forwarding.py` and `tests/client/test_staying_with_a_run.py`.
