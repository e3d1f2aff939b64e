# Tests that depended on the machine's pace, or on luck

**Found by** running the tests of clients, copies and the workflow on overloaded cores, with pauses of up to 2 s, and by reading them.
[Three faults were the system's](a-stall-was-taken-for-a-loss.md). These were the tests' own.

**A thread that outlived its test.** Heirs in `test_copies_on_disk.py` found sound holders silent. We first blamed the second that a call may take, and lifting that left 7 failures in 156.
Counting threads after each test showed the cause. Closing a listener leaves its thread in `accept`. A stop and a continue restart that call on the same descriptor, which by then is the next test's.
With the listeners shut down first, 130 of 130 passed, under fewer pauses.

**Five standard errors of a rare event.** The distillation example once had 6 wrong pairs in 99, where 0.7 are expected. The traces' hidden errors said the same, so we suspected the hash, since a
lockstep program's identities are evenly spaced. But 1.9 million draws at that spacing showed no correlation. The binomial tail there is 7 in 100,000, a hundred times the normal one. The test now has twice the rounds for the same limits.

**By reading:**

- The manual's rollback to 900 ms came after three wall seconds, and is refused if that time is still to come.
- The search for a planted bug gave up on each case after 3 CPU seconds. It now comes back to those cases.
- Hypothesis drew new examples in each run, and one of its tests kept the default deadline.
- Two first connections and one lease had a single wall second.
