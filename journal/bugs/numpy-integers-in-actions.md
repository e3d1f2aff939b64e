# A policy could not give NumPy's integers

**Found by** an outside check of policies.

**How it showed.** `Clear(LEFT, np.int64(1))` raised `TypeError` in a compiled installation, and so did such a side in `Clear` or `Pause`.

**Cause.** Compiled code checks annotations, and these said `int`. The check of a policy's actions, which takes any integer, came too late.

**Fix.** Both take whatever `operator.index` takes. `Wait` and an order's times took NumPy's numbers already.

**Test.** `test_a_policy_may_give_numpys_integers` in `tests/planning/test_mistakes_in_own_code.py`.
