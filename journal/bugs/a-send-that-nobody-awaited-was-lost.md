# A message was lost where its sender could not hear of that

**Found by** an outside check of clients' records, in two ways.

**How it showed.** A `send` timed out, and its site then refused it or crashed. Or a `send` in lockstep returned, and the site's machine was lost before the program next waited.
Each time a later reader got the next message, with no `message_lost`.

**Cause.** The client dropped the refusal of a call that had been given up. In lockstep a `send` takes no time, so the site confirms it before its note is in the ledger.

**Fix.** Only the client knows in both cases, so it says `doubt`, before any later message. The site then puts a gap into the stream, unless it has taken the message of that number.
The client says so when a `send` is given up, and after a restart of its site for each peer to which it has sent in lockstep, unless a `pong` has since shown that the note is stored.

**Other options.** Repeating a refused message would need a queue without bound. Letting a lockstep `send` wait for the disk would close the program's open pairs.

**Cost.** If the site restarts within about a wall second of a lockstep `send`, a later reader can be told `message_lost` needlessly. At first that was so after any time, which a second check found.

**What stays.** The program must outlive the loss. One that ends after a `send` has timed out was never told that it had gone. But a lockstep `send` was confirmed, and is lost in silence if program and machine
are lost before simulated time has moved on. Only a sync outside simulated time could close that.

**Test.** `tests/client/test_unheeded_sends.py`.

**Also found.** Ctrl-C could cancel a blocking `send` before its task had begun, so that the message never left. The client now sends such a message all the same. The same file tests that.

**Later.** [Notes that are synced in no simulated time](../notes-in-no-time.md) closed what had stayed.
