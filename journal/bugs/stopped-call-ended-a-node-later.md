# A call that returned just as it was stopped could end its process later

**Found by** a reading of the code.

**How it showed.** With the watchdog's thread held up for a moment after it had stopped a call, the process died of SIGPROF, though the call had long
returned. With the shipped limit that comes 20 s later. It was not seen without that help.

**Cause.** The call took itself off the list of overdue calls under the watchdog's lock. `Overran` could land while it waited for that lock, so it stayed on the list.

**Fix.** The call first marks itself as ended, by an assignment that no exception can come before, and the watchdog drops marked calls.

**What else was tried or thought.** A first test only made the call wait for the lock, and passed on the old code. The signal must also arrive before the lock is free.

**Cost.** None.

**Test.** `test_a_call_that_ends_just_as_it_is_stopped_does_not_end_the_process_later` in `tests/planning/test_mistakes_in_own_code.py`.
