# One restart refused `receive` twice

**Found by.** An outside check of the clients.

**How it showed.** A program whose site had restarted got `message_lost` twice in a row.

**Cause.** The client, the reader's site and the sender each made a notice of their own.

**Fix.** The site merges the sender's gap with its own notice. A client that has told its program of the site's restart says `told`, and is spared the gap before that incarnation's first message.

**Cost.** A later program of the application may be told of the same gap.

**Test.** `test_one_restart_refuses_receive_once`, and `tests/gateway/test_random_mail.py`.
