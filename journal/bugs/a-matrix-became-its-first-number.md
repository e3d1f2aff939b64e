# A matrix in a rule's state became its first number

**Found by** an outside check of runs and figures. Nearly all requests were refused, with status 0.

**Cause.** Every NumPy type but `ndarray` was taken for a scalar.

**Fix.** Arrays, matrices and scalars are told apart by their types, and any other is a mistake.

**Test.** `test_a_state_keeps_the_type_and_shape_of_what_numpy_gives`.
