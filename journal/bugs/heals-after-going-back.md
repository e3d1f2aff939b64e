# Heals went wrong after going back to a checkpoint

**Found by** an outside check of runs' results. A healed fault with `when` fired after all. A new `heal` said that it was done and
healed nothing, and new faults were put off.

**Cause.** A resumed run rewrote each later heal as the `for_ms` of the faults that it had ended, which means something else with
`when`. Only the latest heal counted, and after going back that lay in the future.

**Fix.** A heal is an event in the host's schedule, after the faults of its time, in the first run as in a resumed one. The
command waits until it has been carried out. Under `up`, which never goes back, it still takes effect as soon as a host hears of
it.

**Cost.** Under `run`, `heal` fails with status 3 if simulated time stands still for 10 wall seconds, as a fault does.

**Test.** `test_a_healed_fault_that_waited_for_its_moment_stays_healed_after_going_back` and
`test_commands_take_hold_after_going_back_to_before_an_earlier_heal` in `tests/cluster/test_fault_commands.py`.
