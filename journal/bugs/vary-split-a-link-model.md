# `--vary` split a built-in link model

**Found by** an outside check of the researcher's tools. A model with two parameters was refused.

**Cause.** Only a name with a colon counted as a function.

**Fix.** Any value of `link_model` does.

**Test.** `test_a_sweep_takes_a_built_in_model_with_two_parameters`.
