# `fault` was refused on an old clock

**Found by** an outside check of the operator's tools. An idle cluster at `--speed auto` gets to 10^10 ms in six days.

**Cause.** The command checked the present time against a scenario's limit.

**Fix.** The limit of a live fault's times is the present, if that is later.

**Cost.** None.

**Test.** `test_a_fault_is_taken_once_the_clock_is_past_a_scenarios_limit` in `tests/cluster/test_fault_commands.py`.
