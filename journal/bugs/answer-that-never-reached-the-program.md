# An answer was used up at the site, and never reached the program

**The problem.** A site forgot a message as it answered `receive`. If the call had just timed out, the Python client kept the message for its
next `receive`, and lost it without a word if the connection closed first. Reading for the same cause found more:

- A bare client lost a message silently whenever its connection broke with the answer on its way.
- The refusal `message_lost` could itself be lost in both ways.
- A `take` or `measure` that was given up had used its pair or qubit. Repeating it gave `used`, so the half or the bit was gone.

**Options.**

| Design | Why not |
|---|---|
| The client hands unread messages back as it closes. | It does nothing for a connection that breaks. |
| The site puts unconfirmed messages back when their connection closes. | A lost confirmation then repeats a message silently, which shifts every later correction of a teleportation. Another reader may also have taken the next message by then. |
| The site drops unconfirmed messages, and says `message_lost`. | It is honest, but loses what it still had. |

**The fix.** The site lends only the first message, and other readers wait. Each `receive` and `withdraw` names the last answer that the program `got`,
so a lost confirmation is made up for by the next command. A `reader`'s name outlasts its connection, so one that reconnects gets each message once.
If a reader vanishes without a word, nobody can know. The next is told `message_in_doubt`, and is then given the message.

The Python client stores no messages any more. It says `message_lost` only if the site's `boot` has changed, where it used to after any break.

**Ctrl-C** can come between the blocking client's two threads, and also within any call by which the program's thread would confirm. So that thread only
assigns an attribute, after which Python looks for no signal until the call has returned, and the event loop polls it.

**Uses** need nothing of the site, since a qubit dies with its connection and that is already reported. The client keeps the answer of a use that was given up, and
returns it when the site refuses the same use again.

**Checked** with 3,000 numbered messages on a real cluster, read through 296 connections with 686 timeouts, 982 interrupts by signal and 156 broken connections.
All came once and in order, with no refusal. The tests are in `tests/gateway/test_mail.py` and `tests/client/test_interrupted_calls.py`.
