# Receives that were sent together all got the same message

**Found by.** An outside reading of the clients' code.

**How it showed.** Three `receive` commands with `got` 0 were each given the first message.

**Cause.** The site lent one message at a time, and took a `got` that did not name it for a sign that the answer was lost.

**Fix.** A connection loses no answer, so its next `receive` is lent the next message. Only a `withdraw` or a new connection takes messages back.

**Cost.** A bare client that drops an answer must now `withdraw` to get it again.

**Test.** `test_receives_that_are_sent_together_each_get_their_own_message`.
