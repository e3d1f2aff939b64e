# A link model and a rule that both used Polars hung

**Found by** an outside check of runs and figures. The command failed after 40 s.

**Cause.** The rule was tried in a fork of the process that had called the model.

**Fix.** It is tried in a new process.

**Test.** `test_a_link_model_and_a_rule_may_both_use_polars`.
