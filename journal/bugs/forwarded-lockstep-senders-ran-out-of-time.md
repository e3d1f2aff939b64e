# Forwarded senders in lockstep ran out of time

**Found by** an outside check of clients' records.

**How it showed.** Sixteen prompt programs of one application each sent a message through another machine, and were ended with `out_of_time`.

**Cause.** An older forwarded connection's first message waits half a wall second, in case its client has left. Programs in lockstep take turns, so those waits came one after another, and the application paid for all.

**Fix.** The wait begins when a command is held back for another's turn, so the waits overlap. It costs nothing.

**Test.** `test_forwarded_senders_wait_together_to_be_known_as_still_there`.
