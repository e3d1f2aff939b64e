# Gates for colour centres ran as other gates

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. A CNOT that was compiled for colour centres gave the wrong bits half of the time.

**Cause.** Each subroutine was turned into bytes and read back as the vanilla flavour, in which the same numbers mean other gates. The bytes also wrapped an angle's numerator round at 256.

**Fix.** The connection hands the subroutine over as an object. Any instruction that the vanilla flavour lacks is refused by name before the subroutine begins. The controlled rotations were not built: at most angles each needs two noisy gates here, which would give wrong figures.

**Test.** `test_what_cannot_be_run_is_refused_by_name`, `test_drawn_circuits_end_in_the_states_of_netqasms_own_matrices`, in `tests/client`.
