# Under Python 3.14, a stopped call could keep the watchdog's lock

**How it showed.** After a call had overrun, the next one waited for ever.

**Cause.** The watchdog raises `Overran` in the calling thread, where it lands at the interpreter's next check. If the call had just returned, that thread was taking the
watchdog's lock. Python 3.14 can deliver the exception after the lock is taken and before the `with` would release it.

**A wrong guess.** The test of a call that ends as it is stopped did not show it, under 3.14.0 or 3.14.8, in twelve runs. A loop that stops 2,000 short calls, with a tick of 10 µs, hung
in four runs of four, and never under 3.11.

**Fix.** There is no lock. Whichever thread removes the call from a dictionary decides. If the watchdog was first, the caller waits until the exception has been sent, and then withdraws it.
Wherever it lands, nothing is held. The caller now finds its own CPU clock, since its thread may be gone when the watchdog looks.

**Test.** `test_the_next_call_is_made_wherever_the_last_one_was_stopped` in `tests/planning/test_mistakes_in_own_code.py`. Without the fix it fails only under 3.14.
