# Three ways to start kept hashes of chance

**Found by** an outside check of a researcher's use.

**How it showed.** A NetQASM program that walked a set of names did not repeat. Two hosts whose link model did so turned each other away. `python -E swapchain sim` refused such a rule, which 0.4.0 had run.

**Cause.** `host` and `netqasm` were missing from the commands that restart with fixed hashes, and under `-E` the restart gave up.

**Fix.** Both restart. Under `-E` or `-I`, a plain Python takes over with the same path and no `PYTHON` variables.

**Cost.** A host that is started by hand imports the command twice.

**Test.** `test_each_command_that_calls_own_code_hashes_in_one_way`.
