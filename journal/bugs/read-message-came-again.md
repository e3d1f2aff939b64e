# A message that had been read came again after a restart

**Found by.** An outside check of the clients.

**How it showed.** With its acknowledgements lost, a reader got 1, 2, `message_lost`, 1, 2, 3.

**Cause.** When its peer restarted, a sender dropped what it had sent only if some of it was unread.

**Fix.** It always drops that, and adds a gap if some was unread.

**Cost.** None.

**Test.** `test_a_message_that_was_read_is_not_sent_to_the_next_incarnation`.
