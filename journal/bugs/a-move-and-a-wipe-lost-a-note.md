# A move and then a wipe lost the note of an unread message

**Found by** an outside check of clients' records.

**How it showed.** A message was unread. Its sender moved, later lost its disk, and then the reader's site restarted. A reader got the next message, with no `message_lost`.

**Cause.** The note is both in the ledger and in a file, but the file was written only at a change. A site that had moved had just the ledger's.

**Fix.** A site writes the file at its start if that lacks something. It costs one small write.

**Test.** `test_a_note_outlasts_a_move_and_then_a_wipe`.
