# A default deadline changed the arrivals

**Found by** an outside check of runs and figures. A sweep over it had a step that was only noise.

**Cause.** A row's place seeds its arrivals, and rows were sorted with the scenario's defaults filled in.

**Fix.** They are sorted with the built-in defaults. Putting empty cells first would have changed more stored scenarios' results.

**Test.** `test_a_default_deadline_leaves_the_arrivals_alone`.
