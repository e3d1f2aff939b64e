# A repeated `send` arrived twice at a site that many clients had called

**Found by** an outside check of the clients: 16,400 short programs attached while a sender was away.

**Cause.** The site remembered 16,384 clients, and took one that it had forgotten for a new one.

**Fix.** No sender is forgotten until the site restarts. The latest 4,096 are in memory, and the others in a temporary SQLite database. A larger table would only have moved the limit, and refusing unknown names would have refused every new program.
The table of clients' latest connections is still bounded. A connection that is older than a forgotten entry is now closed when it first speaks, and its client calls again.

**Cost.** A row in a temporary file for each client that has sent a numbered message.

**Test.** `test_a_repeat_is_known_after_any_number_of_other_clients` in `tests/gateway/test_repeated_messages.py`.
