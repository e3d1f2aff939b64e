# Roles, joint states and bases were ignored, and runs did not repeat

**Found by** an outside check that ran ordinary NetQASM programs as a new user would. `roles.yaml` had no effect, `get_qubit_state(reduced_dm=False)` gave `None`, NetQASM's own `dist_cnot` crashed, an unnamed basis was reported as Z, and one seed gave other bits on each run.

**Cause.** The adapter carried on with what it did not implement. Parties began whenever they had attached, and drew bases from pairs' identities, which depend on that time.

**Fix.** The roles place the parties, `peek_state` shows a joint state, the adapter supplies `sim_states` under NetSquid's name, and an unnamed basis is -1. All parties begin at one simulated time, and each has its site toss the seed for its bases. We expected that to be enough, but the hardware's chance is keyed by identities that hold the time. So `--start-ms` names the time, as `sleep_until` does for other programs. A program that imports NetSquid itself when it sees that name now fails at the import.

**Test.** `test_the_roles_file_places_the_parties`, `test_examples_that_ask_for_netsquid_see_their_states`, `test_a_remote_state_is_prepared_in_the_basis_that_is_reported`, `test_a_run_repeats_from_its_seed`, in `tests/client`.
