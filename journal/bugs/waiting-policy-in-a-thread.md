# Outside the main thread, a policy that waits was never stopped

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** A sweep on a pool of threads hung on a policy that waited for an empty queue.

**Cause.** Only the main thread can be woken from a wait by a signal.

**Fix.** In any other thread the call is made by a deputy thread, which is left behind if it overruns.

**Cost.** Each such call is handed from one thread to another. That was not timed.

**Test.** `tests/planning/test_mistakes_in_own_code.py`.
