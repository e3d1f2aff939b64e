# A policy could no longer make a sparse array

**Found by.** The outside check of the fixes for policies' tables.

**How it showed.** `scipy.sparse.dok_array((4, 4))` in a policy's module gave an `AttributeError` from within SciPy.

**Cause.** The fix for tables with computed names looks through the arguments of a native library's calls. It went into any
subclass of `dict` or `list`, such as a `self` that was not yet set up.

**Fix.** It goes only into plain tuples, lists and dictionaries.

**Cost.** None.

**Test.** `test_a_policy_may_make_a_librarys_own_container` in `tests/cluster/test_keeping_a_policy.py`.
