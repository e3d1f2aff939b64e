# A tunnel did not pass on a reset

**Found by** an outside check of the clients. A forwarded client hung for good if its site crashed with a command unread. After 64
forwarded programs had exited with events unread, nobody could connect to the site.

**Cause.** A socket that is closed with unread data ends in a reset, and that error skipped the message that tells the tunnel's
other half.

**Fix.** That message is sent after every kind of end.

**Cost.** None.

**Test.** `tests/client/test_forwarding.py`.
