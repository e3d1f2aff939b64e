# Two late mistakes of a policy ended a run without a summary

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** `Clear(LEFT, 10**20)` overflowed in the compiled relay. An error whose text held a file name that is not UTF-8
could not be written to the summary.

**Cause.** Neither value was bounded or cleaned where the policy's answer is checked.

**Fix.** The count is capped above any route's length, and the text is escaped.

**Cost.** None.

**Test.** `tests/planning/test_mistakes_in_own_code.py`.
