# A crowd in lockstep stopped the cluster for minutes, and paid for that

**Found by** an outside check of the clients. Of 1,000 programs that woke together, 14 were through after 90 s. Of 300 in one application, 170 were ended as `out_of_time`.

**Cause.** For each command, the site asked of every connection whether it might go, and each such question parsed every other's next command.

**Fix.** The order is the same, but it is kept in a heap, and only connections whose state has changed are looked at again. One that must wait rests until it is first. The debtors are found every 10 ms, and not for every command.
The time of a plan is charged to nobody but the team that asked for it. The 1,000 are now through in 5 s, and all of the 300 in 9, both on a machine with a load of 300 on 32 cores.

**Test.** `test_a_command_in_lockstep_costs_the_same_in_any_crowd` in `tests/gateway/test_bounded_work.py`.
