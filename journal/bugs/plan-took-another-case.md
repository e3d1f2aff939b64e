# `plan` took site `a` for site `A`

**Found by** an outside check of the researcher's tools. It answered for the wrong route.

**Cause.** It had its own look-up of names.

**Fix.** It uses the scenario's `NodeName`.

**Test.** `test_a_plan_tells_two_sites_apart_that_differ_only_in_case`.
