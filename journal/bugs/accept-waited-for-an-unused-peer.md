# `accept` waited for a dead site with which no program had dealt

**Found by** an outside check of the clients, with two plain kills. A site restarted, and a peer died just after its first answer to it. `accept` then gave nothing for as long
as that peer was down, though a delivered request from another peer was waiting.

**Cause.** The site called a ledger unused only in the first stage of reconciling, when the peer has not yet answered. We had taken every later stage to mean that the peer is alive.
But the last stage waits for the peer's acknowledgement, and so lasts as long as the peer is down.

**Fix.** In the last stage the site has all that the peer had, so it looks for outside requests there too, and afresh, since it may have fetched some.

**What we left.** In the middle stage the site knows that it lacks entries, and they may be older requests. We thought of going on once the peer has been silent for a while,
but that would trade a wait for a wrong order. So it still waits there, and the manual says so.

**Cost.** None that we measured.

**Test.** `test_and_without_one_that_fell_silent_while_the_two_reconciled` in `tests/client/test_staying_with_a_run.py`.
