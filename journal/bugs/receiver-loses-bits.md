# `receiver.mjs` printed pairs without their bits

**Found by** a tester of the clients. Under `--speed auto` it printed every delivered pair without the bit that it had measured.

**Cause.** Time stops for a program only at a lease's end, so `ended` can come before the answers to its uses. The example printed
and exited at `ended`, and the manual did not say that an answer can come later.

**Fix.** It waits for those answers, and the manual says so.

**Cost.** None.

**Test.** `tests/client/test_bare_receiver.py`.
