# `up` just after `down --now` could leave no tunnel

**Found by.** An outside check of the clients, in an upgrade from 0.1.0.

**How it showed.** `up` exited with status 0, and clients on the launcher's machine were refused from then on.

**Cause.** The old tunnel had not yet noticed the end, and still held the lock. The new one took that for a tunnel that serves,
and left.

**Fix.** It stands by for 40 wall seconds, and takes over if the lock comes free.

**Cost.** None.

**Test.** `test_a_tunnel_takes_the_place_of_one_that_was_about_to_end` in `tests/client/test_forwarding.py`.
