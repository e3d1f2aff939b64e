# The two ends of a NetQASM pair were told different durations

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. With a least fidelity at the end, one party retried alone, so the two used different pairs.

**Cause.** Each end counted from its own `Accepted`.

**Fix.** There is one record of a pair. Its duration runs from the creator's call to its first opening, or first bit, and the end that first hears the verdict fixes it for both.

**Test.** `test_both_ends_are_told_the_same_of_a_pair`, in `tests/client`.
