# With jitter, a run passed the ceiling of `plan`

**Found by** a tester of the core.

**How it showed.** One `measure` client on `line8` with 10 ms of jitter got 3.67 requests a second, under a ceiling of 2.71.

**Cause.** The least time that a request takes was worked out from a round trip with the whole jitter at every hop.

**Fix.** It takes the round trip with none.

**Cost.** None.

**Test.** `test_nor_does_the_worst_that_jitter_can_do` in `tests/planning/test_plan_command.py`.
