# A restart lost a message, and no reader was told

**Found by.** An outside check of the clients.

**How it showed.** After the sender's restart, or a `down` and `up`, a later program got messages 1 and 3 with no `message_lost`.

**Cause.** Streams live in memory. The notice was kept only for programs that were attached at the restart, and with both sites restarted nobody made one.

**Fix.** The sender notes each application whose messages may be unread, and after a restart begins those streams with a gap. The note is in the ledger's summary, which follows the site
to other machines and into backups, and in `traces/N.mailing`, which is written at once and outlasts a wipe. It goes two base timeouts after all was read, or at `down`.
We first meant to warn every application after a site had moved. That would have refused the first `receive` of every later application, for good.

**Cost.** Outside lockstep, the first `send` after a quiet time is answered only after a write. A crash just after a message was read gives a needless notice.
In lockstep a `send` takes no time, so a machine that is lost before that write, with the message, leaves only attached readers warned. Earlier releases kept no note, so an upgrade loses unread messages without a word.

**Test.** `tests/gateway/test_mail.py`, and the seeded faults of `tests/gateway/test_random_mail.py`.
