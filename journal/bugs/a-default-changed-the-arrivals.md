# A default deadline changed the arrivals

**Found by** an outside check of runs and figures. A sweep over it had a step that was only noise.

**Cause.** A row's place seeds its arrivals, and rows were sorted with the scenario's defaults filled in.

**Fix.** They are sorted with the built-in defaults. Putting empty cells first would have changed more stored scenarios' results.

**Cost.** An outside check found the rest of that. Where two rows have the same sites, and only one takes a value from `[load]`, the same files can now give another order than 0.4.0 stored. The run folder repeats as it was, but with `--set` its arrivals are drawn anew, a sweep does its runs again, and `up` wants the folder's own scenario. One file cannot both keep those arrivals and have them independent of `[load]`, so the changelog has the step.

**Test.** `test_a_default_deadline_leaves_the_arrivals_alone`.
