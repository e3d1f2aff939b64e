# One machine's sites took most of a second for every command

**Found by** a tester of the core, on three hosts with no fault. On half of the starts, prompt uses were refused as `lease_over`.

**Cause.** A host that had hurried to catch up kept its pace from wherever it had got to. Its clock stayed ahead of its neighbours',
which its nodes could not pass, and a command takes effect at the clock's time.

**Fix.** A host whose nodes have lagged its clock for half a second on end sets the clock back by the least lag that it saw.

**Cost.** Under `up` on several machines, a delay of over half a second is not made up for.

**Test.** `test_a_machine_whose_clock_is_ahead_of_its_neighbours_gives_up_that_lead` in `tests/cluster/test_pace.py`.
