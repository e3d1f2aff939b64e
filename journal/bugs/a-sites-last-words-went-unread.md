# A program in lockstep was not told `out_of_time`

**Found by** an outside check of the clients. A program computed for 8 s and then made two calls. It reconnected in silence, a simulated minute later.

**Cause.** The second write failed, and the client then closed its socket with the site's refusal unread.

**Fix.** A failed write only stops the writing. The same check found that a command of over 64 KiB ended the whole `Site`. The client now refuses that call alone.

**Tests.** `tests/client/test_last_words.py`.
