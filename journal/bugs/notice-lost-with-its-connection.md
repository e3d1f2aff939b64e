# A reader lost its `message_lost` with its connection

**Found by.** An outside reading of the clients' code.

**How it showed.** A client that reconnected between its peer's restart and its next `receive` was never told.

**Cause.** The notice named connections.

**Fix.** It names clients.

**Cost.** None.

**Test.** `test_a_client_does_not_lose_word_of_a_restart_with_its_connection`.
